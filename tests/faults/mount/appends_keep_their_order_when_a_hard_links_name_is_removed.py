"""One program's appends to a hard link stay in their order while another mount of the site removes its other name.

A program that opened the file before it was linked appends too. In the control it opens the file after the link.
"""

import os
import random
import time
from itertools import pairwise

from _mounts import CONTROL, rounds, site_with_mounts, together
from rig import at, check, refused, verdict

first, second, third = site_with_mounts(3)
session, swapped = at(), []


def race(a, b):
    """Whether the appender to `b` has had no error."""
    removed = []

    def append(file, mark):
        with file:
            for number in range(1000):
                file.write(b"%s%d\n" % (mark, number))
                time.sleep(0.001)
                if removed:
                    break

    def remove():
        time.sleep(random.uniform(0.05, 0.12))
        try:
            os.unlink(third / a)
        finally:
            removed.append(a)

    (first / a).touch()
    if CONTROL:
        os.link(second / a, second / b)
    earlier = (first / a).open("ab", buffering=0)
    if not CONTROL:
        os.link(second / a, second / b)
    later = (second / b).open("ab", buffering=0)
    return not refused(together(lambda: append(later, b"+"), lambda: append(earlier, b"x"), remove)[0])


for k in rounds(30, lambda: swapped):
    if race(f"a{k}", f"b{k}"):
        session.wait_for(session.site_token())
        numbers = [int(line) for line in session.get(f"b{k}").split() if line.startswith(b"+")]
        swapped = [(one, other) for one, other in pairwise(numbers) if other < one]
check("closed lines that follow a later one", not swapped, f"{swapped} in round {k}")
verdict("the lines in their order")
