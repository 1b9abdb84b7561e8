# `restore` did not count a changed file with the old size and mtime

**Found by.** an independent test of history.

**How it showed.** It reported nothing kept, and the file had later bytes.

**Cause.** Only attributes were compared.

**Fix.** A file with another record and equal attributes has its bytes compared, as in `cp`.

**Cost.** A repeated restore reads what it had brought back, and its old version.

**Test.** The case of this name.
