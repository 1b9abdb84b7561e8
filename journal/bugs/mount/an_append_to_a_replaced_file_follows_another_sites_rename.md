# Synced appends are in no file after two sites' renames

**Found by** an independent test of the mount.

**How it showed.** One site rotated `log` to `log.1`. A mount at another had not seen that, and renamed a new file onto `log`. Later appends to the old file were nowhere, in 54 of 57 rounds.

**Cause.** The mount took the old file for gone, and kept its appends in a scratch file.

**Fix.** It also sends them to the site, for the file that it replaced. They end in a late file if a rename turns out to have taken that, and are void otherwise. It does not do so after `unlink`, or for writes at offsets: every temporary file would be shipped and listed as lost.

**Cost.** Each such append waits for its acknowledgement, and `plait lost` lists the void ones.

**Test.** `tests/faults/mount/an_append_to_a_replaced_file_follows_another_sites_rename.py`.

The variant `removed` is marked, and no fix was built. The same one would send the site all that programs append to their unlinked scratch files, and list it in `plait lost`.
