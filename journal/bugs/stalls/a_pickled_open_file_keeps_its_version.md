# A pickled or inherited open file expired before the original

**Found by** an independent test of the Python package.

**How it showed.** The copy raised `ExpiredError` while the file itself still read.

**Cause.** It named the cut of the opening, which the lease had left behind.

**Fix.** A pickle names the cut that is leased now, or carries the bytes if none is: up to 256 KiB for a small file, and up to 1
GiB for a temporary copy. A child reads its parent's temporary copy.

**Test.** The case of this name, with its variant `fork`.
