# Changes by path, and hard links within a site

Independent tests found 13 ways in which two mounts of one sound site lost a confirmed change, or parted the names of a hard link. Earlier releases had mended such cases one by one.
So the test came first: `tests/test_mount_serial.py` has three programs make random calls at once, and looks for an order of those that gives the same on a local disk. At 0.12.0 each of its four seeds fails within seconds.

## Three rules

1. **Claim, then look, then write.** `truncate`, `O_TRUNC` and changes of attributes claim their name, as renames and removals did already. If the record lists other names, they also claim the file's *links*, as do a link, a rename and whoever catches a name up.
2. **Every hand-over is a sync.** An unlock does for each written file what `fsync` does.
3. **An inode takes its names from the record.** It becomes a scratch file only if none is left.

## What to claim for a linked file

| Option | Verdict |
| --- | --- |
| Give files ids, and store one record for all names | It would end these faults across sites too. It changes listings, watches, quotas, freeing and history. |
| Claim every listed name, and start again if the list has grown | That is up to 33 locks with their directories, and another way for longer lists. In a crowd that links one file, each link would send every waiter back to the start. Not built. |
| One lock for all hard links of the site | Renames had it. All jobs that link anything would take turns. |
| One lock for each linked file, by the root of its identity | All names have the same, however many there are. Chosen. |

The links are claimed after the name, and their holder waits for nothing else, so there is no deadlock. A file's first link needs no such lock: the only name's claim does its work.
A removal needs it only to catch a name up, since lists are now complete. A directory can hold any number of linked files, so its rename excludes all these locks at once, and only if one has a name outside.

Programs that wait for a lock file open it with `O_TRUNC` in crowds, so truncations and changes of mode or time share the name. Extended attributes do not, since their limit and flags depend on the look.
None of these claims waits for an absent node. If one turns out to be lost, the mount looks at the names again, and fails with `EIO` if they have changed.

Linux repeats a call only once after `ESTALE`. So a change that finds another file at its path keeps the claim for that second try.

## A wrong guess

The test first took `link` for one step, and failed on `link("c", "c")` beside a rename of `c` in the same mount. Linux finds the source before it locks anything, so the model now has two steps.

## What the test found with nodes paused and killed

A synced append was missing after another mount's truncation just before it. By reading, a voter that has missed a release makes the next holder stamp its writes up to 0.1 s ahead, and an appender reads nothing first.
So a claimed change now waits until the site's clock has reached its stamp (`mount/a_synced_append_outlasts_a_truncation_whose_stamp_is_ahead`). The test also met an `EBUSY` for an open file that had only had one of the link's names before. Such a file no longer counts.

## Cost

Links to one file take turns. A mount that dies in a `chmod` or an `O_TRUNC` holds that name, and renames of the directories above, for 10 s. An unlock that follows unsynced writes takes the round trips of an `fsync`.
