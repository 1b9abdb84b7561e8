# fsspec's `get` emptied a local file before it had the new bytes

**Found by.** A reading of the code.

**How it showed.** A download that failed left part of the new file in place of the old one.

**Cause.** Only a new local file was written under a temporary name.

**Fix.** Every regular file is. It then takes the old one's owner, mode and extended attributes, and its name. Pipes, devices and `/dev/fd/N` are written through.

**Still open.** No rename can stand for a hard link, a mount point, another user's file or one in a closed directory. Those are overwritten from the finished download, so a kill or a full disk in that local copy still leaves a part.

**Cost.** Room for both versions during the download.

**Test.** `tests/test_fsspec_copies.py`.
