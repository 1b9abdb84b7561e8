# Hard links without file ids

The site stores a link as a copy that shares its bytes, since each path belongs to a shard of its own. Up to 0.8.0 only the mount that had made a link knew of it.
A write through another mount changed one name, in silence.

## How the names find each other

None but the last was built, so there are no numbers for the others.

| Option | Why not |
| --- | --- |
| File ids | Another index, and a plain append still could not find its file. |
| Refuse `link` | zarr, Cromwell, git and lock files use it. |
| Mark both names, and refuse changes in place from other mounts | A file whose other names are gone must stay writable, so it needs the list of names all the same. And a later step could not `touch` an output that an earlier one had linked. |
| A register of names for each identity | It needs rows that no listing, quota or snapshot shows, and that nothing would prune. It would end the limit on names, and keep names together that two sites rename at once, so it is the next thing to try. |
| Change one name, and copy it over the others at `close` | A put replaces. Two sites that append through a name each would lose one append, or swap the files. |
| **Each name lists the others** | Chosen. |

All renames are planned in one place, which has the file's list at hand. So a rename or link tells the other names in the same atomic change. A removal tells nobody: a listed name
counts only while it has the same identity. A writer follows the lists of all the names that it finds, since two links that were made at once know only their source.

The record that tells a name is no change of the file. It leaves the last operation and the times alone. Otherwise a backup with `cp -al` would fail the jobs that write to the files.

Two names that move at once each tell the other's old path. So the rename of a listed file takes one more lock, of which a site has one, and a link shares the lock on its source's name.

A list has 32 names. When it is full, a link first drops those that have gone. Past that it counts the names that it lacks, and a change is refused unless the mount can account for
all. To refuse the 34th link instead would break `cp -al` backups, and Cromwell's staging of one input for many jobs.

## How they stay alike

This was the design up to 0.13.0. Its third rule, and all that it says of removals, gave way to [resends](following-names.md).

The first design, in `831ee5fa`, sent an operation to each name, and compared bytes to tell whether names were still one file. Appends then reached two names in different orders, a quota
admitted one and refused the other, and each such accident parted the names for good. Now:

1. **A change is one operation, with a record for each name.** It has one key and one block, and is admitted whole. Every view has it under all names or none. The bytes are stored once.
2. **A name's history says what it has.** That is the count and the hash of the keys of its writes, which the index had already, and which a link or rename now carries along. No bytes are compared.
   That is cheap enough for a look-up, so `cp` sees one inode.
3. **A name that is behind is caught up.** A writer cannot know of a link that is made while it has the file open. Its `close` looks at the file anyway, and so sees the new name. One atomic change
   through the open file gives that the fullest name's pieces and history. Any mount does the same before it changes the file or removes a name.

The catching up writes at offsets, so two mounts may do it at once. An append that it has not seen is overwritten under that name. The histories then differ again, and the appender's `close` repeats it.
Appending the missing pieces would double them instead.

A name is overwritten only if it has had fewer writes, and is also younger, or unchanged at its path, or has no block of its own. Otherwise it gets a branch number, which makes it another file, and the mount logs that.

The names that 0.9.0 linked have no history, and may have parted. Their bytes are compared once, at the first change.

### Before a name is removed

An overwrite is safe only while the fullest name stays, and keeps the appends that it erases. So if that name is the one to go, the others get only the pieces that they lack.

| The missing pieces | How they are added | Why |
| --- | --- | --- |
| Are from this site, or lie before some that the name has | Appended | That erases nothing. They may come after appends that they preceded, which only the leaving name could show. |
| Are from another site, and belong at the end | Written there, with no truncation | Such a lag lasts, so an appender at another site has caught the name up unseen. An append would double that. |

The remover keeps the claim of the links until the name has gone, so that nobody copies it in between. That adds a claim and its release to each removal of a name whose file lives on. It was not timed.
The append is refused if that claim is lost, since another mount may have added the same pieces by then.

An append puts the pieces at the end. So it can [move a write from its offset](bugs/mount/a_write_keeps_its_offset_when_a_hard_links_name_is_removed.md) or [reorder one program's appends](bugs/mount/appends_keep_their_order_when_a_hard_links_name_is_removed.md),
and [the names differ](bugs/mount/a_killed_removal_leaves_a_hard_links_names_alike.md) if the removal then fails. Each overwrite that was tried instead lost closed appends.

These remain too, all by reading, and each needs a name that lags:

- Another site catches the name up while this one appends the same pieces. They are then there twice.
- The write at the end lands on an unseen append whose writer had not caught the name up.
- The name is still overwritten if it has missed more than appends, or if several names are left and they differ.
- A rename of one linked file onto another gives up the target's claim early, since it needs the source's.

To give the catch-up a key just above the last write that it has seen would put nearly all unseen appends after it. It was not tried, since a session's keys must rise.

### Cost

Milliseconds a call, over 200 files, in three alternating runs on a loaded machine. The old program was a release build and the new a debug build, so these only rule out a large cost.

| Call | 0.9.0 | Now |
| --- | --- | --- |
| `link` | 4.1 to 8.3 | 5.7 to 8.3 |
| `link` of one file, 200 times | 6.6 to 8.8 | 5.3 to 6.9 |
| `unlink` of one of two names | 3.3 to 3.7 | 2.6 to 3.4 |
| First `stat` of both names, in another mount | 1.0 to 1.4 | 1.9 to 2.6 |
| Open, append and close there | 7.6 to 9.8 | 9.3 to 11.6 |
| `rename` of a name | 4.4 to 6.6 | 7.1 to 8.0 |

### Rewrites

`O_TRUNC` is a record by path, and later writes name its key. Sent to a link's other names, it overwrote a file that another site had put there. As a truncation through the open file it let two writers mix.

The obvious record, a rewrite that is void in another file, is not enough: the writes that name its key would pass in any file that began before it. Giving them both keys would touch every place that judges a write.
So the rewrite and its writes name an *alias* of the file's beginning: the same time, and a session a random multiple of 2^20 higher. Puts and deletes void it like the beginning itself, and the existing rule
that the last truncation admits its own writer picks one version. Two rewriters draw the same alias once in 2^24 times.

## A second reading

The first version of this page listed four things that could not be helped. A second reader tried to refute each.

### Within a site the claim was wrong

A link that raced an append lacked it in 8 of 98 tries. The linker holds its source's name shared, and a closer tested that name only for exclusive holds. So the linker could read
before the append, and the closer look before the link. The closer now waits for any hold. Either the linker's grant has the append, or the closer finds the new name and catches it up.
A file that fsspec had opened with `"ab"` never looked for new names, and now does after each append. `test_a_link_has_the_append_that_it_races` failed for both.

### The rest needs file ids

Take `a` and its link `b`. A session appends to `a`, deletes `a`, and ends. Either it reads nothing, as a plain call must at a site that gives no view, or its site has not heard of the link.
Promise 5 says that both calls are acknowledged, so they cannot be refused, and neither record can name `b`. Later a reader who may not write reads `b`. To give it the append, somebody must join records of two paths:

| Who | What it takes |
| --- | --- |
| The writer or the linker | They have ended. |
| A node, or a mount that may write, copies the append later | Between the two, a cut has the append and the link, and `b` lacks it. So the wrong answer only gets shorter. And if `b` has had an append of its own, the copy sorts after that under one name and before it under the other. |
| The reader asks the shards of all names, deleted ones too, and merges their records | This is right. But every listing, watch, follow, rename and quota must do the same, and `a`'s shard may free nothing until it has asked `b`'s. That is a file with an id, whose records lie on several shards. |

Two sites that rename a name each are the same case: each tells the other's old path, and the word is on a shard that neither new name leads to.

So no fix exists while a path's state follows from its own records. Python's `append` could look beside its write and mend the common case, but then a slow read would decide which files a call changes.
It stays predictable: a plain call changes the name that it is given.

### Nothing of it is silent

No byte is lost in any of these cases, since each write shows under the name that it was made to. `plait conflicts` now lists them, and the status counts them. One shard can tell, since the record
that tells a name of another lies among that name's own:

| At one path | Is listed because |
| --- | --- |
| A write in place by path, above a link | It has reached no other name. |
| That record, and a write or a rename from another site | One of them had not seen the other. A rename names what it saw. The others say how far their site showed each other site, which appends through open files now store too: 10 bytes at three sites. |

The shard cannot see whether the other names still exist, or have been caught up since. So an entry may need nothing. `tests/test_link_conflicts.py` has each case in both orders.

Links that 0.8.0 made have no list.

A case that passed on 0.8.0 has another mount append to a link, and then expects `echo > OTHER_NAME` to spare that. Once the append reaches all names, only a refusal of that ordinary rewrite could meet it, and a local disk fails it too.
`rewriting_a_file_spares_what_replaced_its_hard_link` has it with `by-mount`, and expects what a disk gives.
