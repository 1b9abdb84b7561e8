# A long rename whose later record is lost replaces its target

**Found by** a tester who read the code. An index test shows it.

**How it shows.** A file of over 2^20 pieces is renamed over another, and the batch with a later part of that rename is declared lost. The target is the renamed file, and
[that part fails as lost](../copies/lost_part_is_no_zeros.md). After the loss of a shorter rename, both paths have their earlier files.

**Cause.** The put and the departure lie in the first batch, and neither names the later ones.

**Fix.** Every part has a record at both paths, in one operation and so in one batch, and the put and the departure say how many parts there are. Each shard can then tell alone that a part is lost:
the put yields to the target, and the departure is undone. Renames that earlier releases stored keep their meaning.

| Turned down | Why |
| --- | --- |
| Only the put yields | The old path's shard knows nothing of the later parts, so the file would be at neither path. |
| Undo every long departure that a lost range follows in its lane | It would undo whole renames too. |
| One last record at the old path | A part in the middle can be lost alone. |

Reading showed a second fault. The part that sets such a file's mtime named no put, so the index took the rename for one of 0.4.0, which never yields to its target. It names the put now.

**Test.** The test of this name in the index, and `lost_part_is_no_zeros`.
