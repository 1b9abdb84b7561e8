# A renamed file lacks what another site changed unseen

**Found by** a review of the known issues.

**How it showed.** One site renames a file while another changes it through an open file. An append ends in a [late file](../../late-files.md). A truncation or a change of attributes is void, and nothing lists it.

**Cause.** A rename copies the layout that it sees to the new path's shard. The change has its record at the old path's.

**Fix.** The writer, or a node if that has ended, [resends the change](../../following-names.md) to the new path under its first key, and takes it out of the late file in the same operation.
A truncation so erases only the writes that sort before it, as on one disk.

**Test.** `test_a_write_follows_another_sites_rename`, and `test_a_change_of_attributes_revives_nothing_and_spares_a_successor` for truncations and modes.
