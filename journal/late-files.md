# A rename deletes nothing

## The problem
A rename puts what its view shows at the new path, and masks that at the old one. A write through an open file that the view lacked then had no file, and
was void. It made no difference that its `close` had succeeded before the rename began. With `echo >> log` in one mount and `mv` in another, a fifth of the lines were in no file.

The rule now: a write whose `close`, `fsync` or `flush` succeeded is in some file once the sites agree, unless a delete or a replacement of that very file won.
It never lands in another file at its old path.

## The options
Only the last was built. The others were ruled out by argument, not by trial.

| Design | Why not |
| --- | --- |
| The rename takes the file from its writers through the panel | It covers one site only, and a silent panel would fail every `close`. |
| The write starts a file at the old path | A rotated log has a successor there. A write at an offset brings the old name back with zeros in front. |
| A reader of the new path also asks the old path's shard | Every look-up, listing and watch of a renamed file would need two shards, and more after each further rename. |
| A node forwards the write to the new name | Until it has, a cut shows the write in no file, although its token has been waited for. A forwarder needs an owner, a session and rights, and two of them need one key for the copy, which must sort above the rename. |
| A whole second copy of the file, with the late writes | The first part would have to be kept for as long as anyone might have the file open. |
| **The index itself shows such writes in a late file** | Chosen. |

## Late files
A rename's record now says where its file began. That tells a write to that file from one to an earlier file, which a put or a delete had beaten.
When a replica has both a write and a rename that missed it, it stores the write again under `NAME.late-appends-TIME-HASH`, or `NAME.late-writes-TIME-HASH` if it has an offset.

- `HASH` is the old path's, and places the name in the same shard. So nothing is sent, and nobody has to be alive.
- The copy counts in just the views that have both records. Every replica and every rebuilt index therefore gives the same answer at a cut.
- From there on it is a plain file. Freeing, snapshots, watches and renames needed no rule for it beyond the second position. A [delete](bugs/renames/deleting_a_late_file_spares_writes_that_it_never_showed.md) takes only what it has seen.
- It lies at the container's top, and `NAME` is the old path with `%` for `/`. Beside that path it [hid links](bugs/renames/a_late_file_does_not_hide_a_link.md).
- The mode is 600, because the writer's file, or its directory, may have been private.
- `TIME` is the rename's. At first it was the file's beginning, but of two concurrent renames each would then fetch what only the other had missed.

An index test reads every view in every order of arrival. The simulator's oracle works late files out by itself, and the history checker's rule `kept` looks for every synced append while mounts at three sites rotate logs.

## Within a site
Late files are safe but a nuisance, so a site orders the two. A renamer claims the name that it moves, then asks for writes, and releases the name once it has
announced the rename. A writer announces its write, waits until nobody claims its path or a directory above, and then asks for renames. So the renamer
finds the write, or the writer finds the rename. The writer then asks the index whether that took its last write, and fails with `ESTALE` if not.

At first the renamer claimed nothing, and afterwards moved what it had missed from the late file to the new name. That
[mixed versions](bugs/renames/a_rename_does_not_mix_two_versions_of_a_file.md), since a late file knows no truncation or `chmod`.

The late file is the net under all this. It keeps a confirmed write if the renamer is stopped for longer than its claim lasts, or if Python or `plait mv`
get no answer from the panel within 2 s and go on. Nothing moves a late file.

## Costs
| What | Cost |
| --- | --- |
| A put | One comparison in the path's hash. |
| A write through an open file | One look-up in the index for each path and feed. |
| `close`, `fsync` or `flush` after such a write | Two more round trips to the panels, one of them with a question for each directory above. Python also looks before each append. It waits for a rename of its file or of a directory above, or 10 s for a renamer that has died, and then gets `ESTALE` if that missed a write. |
| A rename | One more index row for each file and directory, kept for good. A mount makes one more round trip for a file, and Python and `plait mv` two. For a directory those claim both names, and wait for the site's writes. |
| An implicit directory in a mount | One more round trip for each look-up that the cache cannot answer. |
| A path in a mount | The kernel keeps no directory's name, so each component reaches the mount. |

Those are counted from the code. Timing could not resolve them: with debug builds on an overloaded machine, the median of 200 calls in the first design was 0.9 ms for a put, 4.9 ms to open, append
and close, 4.8 ms for a mount's rename and 2.9 ms for Python's. The code from before took 1.6, 7.2, 7.7 and 3.1 ms two minutes later, so the load mattered more than the change.

Python's rename first asked the panel and only then read. A silent panel then delayed the rename until its node no longer answered, so the two now run side by side.

## What is left
A truncation or a change of attributes that a rename missed is still void: it has no bytes to keep. [An acknowledged rename](bugs/renames/an_acknowledged_rename_from_a_backup_makes_the_same_late_file_everywhere.md) that an old disk brings back after the retention window can make a late file whose bytes were freed, if the write's file was also replaced meanwhile. Those need an operator. One that was never acknowledged is [given up](bugs/renames/a_hung_machines_rename_brings_back_no_freed_write.md).
