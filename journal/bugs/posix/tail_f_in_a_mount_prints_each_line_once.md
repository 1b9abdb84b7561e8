# `tail -f` skipped one line and repeated another

**Found by.** a review of the manual, and then an independent test of the mount.

**How it showed.** After a short partition it printed `first, arden, arden`, with no message.

**Cause.** A late append sorts before bytes that were already read, and the reader went on at its offset.

**Fix.** A handle keeps the last 4 KiB that it gave. If a read goes on from there, the file has grown and those bytes differ, the
mount asks the index how long the file now is after the last operation that the reader had seen. If that has changed, the read
fails with `ESTALE`, and the log names `plait tail -f`. So a plain `tail -f` or `cat` can now fail on a file with concurrent appenders: with two mounts of one site appending 200 lines a second each,
1 of 565 whole reads did, where 0.4.0 garbled 1 of 2,161. Giving the reader the new bytes instead was rejected: it would get other bytes at an offset than the file has. A reader
that opens the file anew, or uses the kernel's pages, is not covered.

**Test.** The case of this name, and two in `tests/test_mount_calls.py`.
