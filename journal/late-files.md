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
| **The index itself shows such writes in a late file beside the old path** | Chosen. |

## Late files
A rename's record now says where its file began. That tells a write to that file from one to an earlier file, which a put or a delete had beaten.
When a replica has both a write and a rename that missed it, it stores the write again under `NAME.late-appends-TIME-HASH`, or `NAME.late-writes-TIME-HASH` if it has an offset.

- `HASH` is the old path's, and places the name in the same shard. So nothing is sent, and nobody has to be alive.
- The copy counts in just the views that have both records. Every replica and every rebuilt index therefore gives the same answer at a cut.
- From there on it is a plain file. Freeing, snapshots, watches, deletes and renames needed no rule for it beyond the second position.
- The mode is 600, because the writer's file, or its directory, may have been private.
- `TIME` is the rename's. At first it was the file's beginning, but of two concurrent renames each would then fetch what only the other had missed.

An index test reads every view in every order of arrival. The simulator's oracle works late files out by itself, and the history checker's rule `kept` looks for every synced append while mounts at three sites rotate logs.

## Within a site
Late files are safe but a nuisance, so a site avoids them. A writer announces its write and then asks for renames. A renamer announces its rename and then asks for writes.
One of them sees the other: the writer fails with `ESTALE`, or the renamer moves the write from the late file to the new name, in one operation.
It moves [only appends](bugs/a_rename_does_not_mix_two_versions_of_a_file.md).
A writer that finds its file gone asks the index whether the rename took its last write, and succeeds if so. If the panel is silent, the late file stays.

Between sites nothing moves a late file. Nor does anything move the write that was told `ESTALE`, unless the renamer still finds it.

## Costs
| What | Cost |
| --- | --- |
| A put | One comparison in the path's hash. |
| A write through an open file | One look-up in the index for each path and feed. |
| `close`, `fsync` or `flush` after such a write | One more round trip to the panel. Python also looks before each append. |
| A rename | One more index row for each file and directory, kept for good. A mount makes one more round trip, and Python and `plait mv` three, with a fourth beside the first read. For a directory they wait for the site's writes once more, or twice. |
| An implicit directory in a mount | One more round trip for each look-up that the cache cannot answer. |
| A path in a mount | The kernel keeps no directory's name, so each component reaches the mount. |

Those are counted from the code. Timing could not resolve them: with debug builds on an overloaded machine, the median of 200 calls was 0.9 ms for a put, 4.9 ms to open, append
and close, 4.8 ms for a mount's rename and 2.9 ms for Python's. The code from before took 1.6, 7.2, 7.7 and 3.1 ms two minutes later, so the load mattered more than the change.

Python's rename first asked the panel and only then read. A silent panel then delayed the rename until its node no longer answered, so the two now run side by side.

## What is left
A truncation or a change of attributes that a rename missed is still void: it has no bytes to keep. A rename that an old disk brings back after the retention window can make a late file whose bytes were freed, if the write's file was also replaced meanwhile.
