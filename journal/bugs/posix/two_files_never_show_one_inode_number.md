# `tar` stored one file as a hard link to another

**Found by.** An independent test of the mount.

**How it showed.** After `mv out out.old` and a new `out`, the kernel dropped its unused names while `tar` ran. `out/result` then
had the number that `out.old/result` had just shown, and its bytes were not in the archive.

**Cause.** A number was the hash of the path, or the next that was free. A renamed inode kept its number only until the kernel
forgot it.

**Fix.** A number is the hash of the directory's number and the name. When the kernel forgets a renamed file, the mount keeps its
number for the new name, and draws another for the old one (`crates/mount/src/numbers.rs`). That costs about 40 bytes a rename. At
3.5 million entries it starts afresh with other hashes, so a number may then change but never passes to another file.

**Test.** The case of this name.
