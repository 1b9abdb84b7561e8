# A renamed file lacks what mappings had synced

**Found by.** an independent test of renames.

**How it showed.** Two mounts changed and synced one mapped page while its directory was renamed. In 15 of 15 rounds the renamed
file had older bytes.

**Cause.** Writes at an offset that the rename missed [stay in a late file](a_closed_write_goes_to_the_new_name.md).

**Fix.** None yet.

**Test.** The case of this name, which is expected to fail.
