# `sync FILE` succeeded for an append that was dropped

**Found by.** An independent test of the mount.

**How it showed.** `echo second >> log && sync log` exited with 0, and the log lacked the line. It did so at a quota, and after a restart had ended another program's lock.

**Cause.** The shell closes by `dup2`, which drops the error. The next `open` cleared the inode's refusal, and `fsync` looked only at that.

**Fix.** The mount keeps each loss until a call on that file has reported it, or the file is removed or started over. Until then `fsync` fails through any descriptor.
If someone has renamed the file and no program has had the error, the `fsync` of every file fails, since the mount cannot tell which it is.

**Cost.** None without a loss.

**Test.** The case of this name in `tests/faults/refusals`.
