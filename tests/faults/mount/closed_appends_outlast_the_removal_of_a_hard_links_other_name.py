# also: replace
"""Appends whose `close` succeeded stay in a hard link while another mount of the site removes or replaces its other name.

A program that opened the file before it was linked has written to it, and not closed it yet. In the control it has not written.
"""

import os
import sys
import time

from rig import TMP, at, attempt, check, mount, now, refused, threads, up, verdict

up(nodes=3)
first, second, third = (mount("c", TMP / name) for name in ("first", "second", "third"))
session = at()


def race(a, b):
    """The lines that were appended to `b` while `a` went, if their `close` succeeded."""
    lines, removals, outcomes = [], [], []

    def append():
        with file:
            while not removals:
                file.write(line := b"<%d>\n" % len(lines))
                lines.append(line)
                time.sleep(0.001)

    def remove():
        time.sleep(0.02)
        os.rename(third / "new", third / a) if "replace" in sys.argv else os.unlink(third / a)

    (first / a).touch()
    (third / "new").touch()
    earlier = os.open(first / a, os.O_WRONLY | os.O_APPEND)
    os.link(second / a, second / b)
    file = (second / b).open("ab", buffering=0)
    if "control" not in sys.argv:
        os.write(earlier, b"earlier\n")
    threads(lambda k: outcomes.append(attempt(append)) if k else removals.append(attempt(remove)), 2)
    attempt(lambda: os.close(earlier))
    return [] if refused(outcomes[0]) else lines


end = now() + 30
for number in range(40):
    lines = race(f"a{number}", f"b{number}")
    session.wait_for(session.site_token())
    found = session.get(f"b{number}")
    if (missing := [line for line in lines if line not in found]) or now() > end:
        break
kept = b"".join(session.get_lost(write) for write in session.lost() if write.path.endswith(str(number)))
print(sum(line in kept for line in missing), "of the missing lines are among the lost writes")
check("closed lines that the link lacks", not missing, f"{len(missing)} of {len(lines)} in round {number}")
verdict("all lines")
