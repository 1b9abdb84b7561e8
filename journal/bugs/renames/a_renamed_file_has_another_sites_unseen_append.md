# A renamed file lacks what another site changed unseen

**Found by** a review of the known issues.

**How it showed.** One site renames a file while another changes it through an open file. An append ends in a [late file](../../late-files.md). A truncation or a change of attributes is void, and nothing lists it.

**Cause.** A rename copies the layout that it sees to the new path's shard. The change has its record at the old path's.

**Fix.** Open, and nothing was built. It is not impossible: some node could forward the change under a key just above the rename's, which all forwarders can derive.
But until that record arrives a cut shows the change in no file, so the late file would have to stay and be removed in the same step. The target may have been renamed again, or pruned below that key.
And a forwarded truncation would destroy bytes that the renamer has since flushed under the new name, which is worse than a file that is too long.

**Test.** The test of this name and `a_renamed_file_has_another_sites_unseen_truncation` in the simulator, which are expected to fail.
