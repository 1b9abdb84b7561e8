# A renamed file lacked what mappings had synced

**Found by.** an independent test of renames.

**How it showed.** Two mounts changed and synced one mapped page while its directory was renamed. In 15 of 15 rounds the renamed
file had older bytes.

**Cause.** Writes at an offset that the rename had missed [stayed in a late file](a_closed_write_goes_to_the_new_name.md).

**Fix.** As there: `msync` waits for the rename, and fails if that has missed its bytes.

**Test.** The case of this name.
