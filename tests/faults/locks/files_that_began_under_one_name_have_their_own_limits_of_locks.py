"""Five files are each written as `tmp` and renamed. A mount then locks 900 ranges in each, which is within
"4,096 locks, with 1,024 ranges in each". In the control each has a temporary name of its own."""

import fcntl
import os
import sys

from rig import attempt, check, mount, refused, up, verdict

up(nodes=3)
place, taken, outcome = mount("c"), 0, None
for number in range(5):
    first = place / f"tmp{number if 'control' in sys.argv else ''}"
    first.write_text("x")
    file = os.open(first.rename(place / str(number)), os.O_RDWR)
    for offset in range(0, 1800, 2):
        if refused(outcome := attempt(lambda: fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, offset))):
            break
        taken += 1
check("ranges", taken == 4500, f"{taken}, then {outcome}")
verdict("4,500 ranges in five files")
