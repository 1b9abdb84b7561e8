# A long rename whose later record is lost replaces its target

**Open.** **Found by** a tester who read the code. An index test shows it.

**How it shows.** A file of over 2^20 pieces is renamed over another, and the batch with a later part of that rename is declared lost. The target is the renamed file, and
[that part fails as lost](../copies/lost_part_is_no_zeros.md). After the loss of a shorter rename, both paths have their earlier files.

**Cause.** The put and the departure lie in the first batch, and neither names the later ones.

**Why it is open.** The put could yield to the target, [as it does when bytes are lost](a_long_rename_of_lost_bytes_spares_its_target.md). But there the departure's freight undoes the rename too. Here no freight is
lost, and the old path's shard has no record of the later parts. So the renamed file would be at neither path, with no error, and its sound bytes would be freed.
Undoing every long departure that a lost range follows in its lane would also undo whole renames. Left to try: a last record at the old path, without which the departure does not count. No code was tried.

**Test.** The test of this name in the index, which is expected to fail.
