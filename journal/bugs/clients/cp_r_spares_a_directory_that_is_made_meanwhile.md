# `cp -r` replaced a directory that had just been made

**Found by.** A reading of the code.

**How it showed.** An upload of small files raced with `mkdir` of the same names. Both succeeded, and the directories were gone, from the first of 20 rounds on.

**Cause.** A batch looked at its paths, and wrote later without a claim. Only large files took one.

**Fix.** A batch makes its directories, and then puts its files under one claim, by what has their paths then. If that is refused, it is halved until the refused file is alone. Files that are there already need no claim.

**Cost.** 10,000 files of 4 KiB took 2.5 to 3.2 s in a development build, and 0.8 to 1.2 s in 0.12.0's release build, at three nodes on 32 cores with a load of 150. So the factor of three is an upper bound.

**Test.** `tests/faults/clients/cp_r_spares_a_directory_that_is_made_meanwhile.py`.
