# `rclone move` onto a link destroyed the data

**Found by.** An independent test of the S3 endpoint.

**How it showed.** `rclone move run7 latest`, where `latest` leads to `run7`, exited with 0 and left neither key.

**Cause.** The link's keys had their targets' sizes, times and ETags. So rclone took them for copies, and only deleted the source.

**Fix.** A key that leads through a link has an ETag and a metadata `mtime` of its own. rclone then copies first. That replaces a link to a file, and is refused below a link to a directory.

**Still open.** With `--checksum` or `--size-only`, rclone falls back on the size. Only a false size or MD5 would differ, and either would fail every download. Refusing the delete would take an index from each file to its links.

**Failed attempts.** A key was given a false MD5 in rclone's metadata. `moveto --checksum` then copied before it deleted, but a download failed as "corrupted on transfer". An endpoint could remember the links that it has shown, but a restart or a second endpoint would then decide whether data survives. On a local disk, `rclone moveto -L --checksum` loses the file in the same way.

An index of links would not settle it either. The endpoint gets the same delete from a user who removes an old run that `latest` still leads to, and refusing that would fail `aws s3 rm --recursive` on any tree with a link. This was not built.

**Cost.** rclone has no MD5 for such a key.

**Test.** `tests/faults/s3/moving_a_file_onto_its_link_keeps_the_bytes.py`. What is open has `rclone_moves_a_file_onto_its_link_by_checksum.py`, expected to fail.

**Since 0.14.0** what is left is [a limit in the manual](../../limits.md), and `a_file_that_rclone_moves_onto_its_link_can_be_restored` asserts that.
