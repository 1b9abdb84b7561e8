# `cp -r` replaced a directory that had just been made

**Found by.** A reading of the code.

**How it showed.** An upload of small files raced with `mkdir` of the same names. Both succeeded, and the directories were gone, from the first of 20 rounds on.

**Cause.** A batch looked at its paths, and wrote later without a claim. Only large files took one.

**Fix.** Open. One attempt was undone. It put a batch's files under one claim, and halved a refused batch until the refused file was alone. The case passed, and 10,000 files took at most three times as long.
But an independent test ran eight copies at once, each of 1,200 files five levels deep, with three nodes on two cores. Seven failed after 57 s, and the site lost its majority. At 0.12.0 all took 1.9 s.
Each directory above a file takes a lock too, so a batch asked for thousands at once. That outage in plain use is worse than the race.

Left to try: a bound of a few hundred locks in flight for each copy, or one exclusive claim of the target's top.

**Test.** `tests/faults/clients/cp_r_spares_a_directory_that_is_made_meanwhile.py`.
