# A repeated copy skipped a changed file

**Found by** a reading of the manual, and an independent test of the copy commands.

**How it showed.** A file changed after its first 256 KiB and kept its size and mtime. `plait cp -r` exited 0 and left the old
bytes. It also left a target whose stored bytes were lost.

**Cause.** Only the first block's CRC-32C was compared.

**Fix.** A file is left only if all its bytes are equal, and one that cannot be read is copied again. The index has no strong
hash, and adding one would change a stored format and slow every write. The cost: a repeated copy reads both sides in full, within
the site. It still stores and ships only what differs. `--checksum` is accepted and has no effect.

**Test.** The case of this name, and `test_a_repeated_copy_writes_only_what_has_changed`.
