# `cp -r` replaced a directory that had just been made

**Found by.** A reading of the code.

**How it showed.** An upload of small files raced with `mkdir` of the same names. Both succeeded, and the directories were gone, from the first of 20 rounds on.

**Cause.** A batch looked at its paths, and wrote later without a claim. Only large files took one.

**Fix.** A batch's files are put under one claim, and a refused batch is halved until the refused file is alone. A copy claims at most 128 names and directories at a time.

**Failed attempt.** The same without that bound. The case passed, and 10,000 files took at most three times as long.
But an independent test ran eight copies at once, each of 1,200 files five levels deep, with three nodes on two cores. Seven failed after 57 s, and the site lost its majority. At 0.12.0 all took 1.9 s.
Each directory above a file takes a lock too, so a batch asked for thousands at once. That outage in plain use is worse than the race.

**Cost.** Uploads of small files are about seven times slower. These are seconds for files of 4 KiB, with a development build and three nodes on a machine with a load of 100. All copies succeeded.

| Copy | Before | After |
| --- | --- | --- |
| 10,000 files, three runs | 0.4 to 0.6 | 2.9 to 3.2 |
| The same from another container | 0.4 | 3.9 |
| The same twice at once into one target | 0.5 | 4.0 |
| The same while a node is paused, for each node | 0.5 to 0.7 | 3.5 to 3.7 |
| The same while a node is killed | 0.3 | 3.5 |
| 1,200 files five levels deep | 0.3 | 1.9 |
| Eight of those at once | 1.2 | 4.9 |
| Four of those at once into one target | 0.8 | 3.0 |

One exclusive claim of the target's top would be cheaper, but would stop every other job below it for as long as the copy runs.

**Test.** `tests/faults/clients/cp_r_spares_a_directory_that_is_made_meanwhile.py`.
