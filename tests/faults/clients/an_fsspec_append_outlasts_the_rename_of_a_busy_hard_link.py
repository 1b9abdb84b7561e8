"""An append in fsspec's mode "a" that has returned is under both names of a hard link, also if the directory of one was being renamed.

The file was opened before it was linked, and a mount keeps appending to the link. In the control that mount is idle.
"""

import os
import random
import sys
import time
import warnings

import fsspec
from rig import at, attempt, check, mount, now, refused, threads, timed, up, verdict

warnings.simplefilter("ignore")
up(nodes=3)
fs, place, session = fsspec.filesystem("plait"), mount("c"), at()
session.put_many({f"run0/{number}": b"" for number in range(1000)})  # They slow the rename.
session.publish()
durations = [0.02]


def is_confirmed(old, new, name):
    def work(k):
        if k == 0:
            time.sleep(0.01)
            seconds, failure = timed(lambda: session.rename(old, new))
            ends.append(now() + 0.02)
            durations.append(seconds)
            assert not failure, failure
        elif k == 1:
            time.sleep(0.01 + random.random() * durations[-1])
            outcomes.append(attempt(lambda: (file.write(b"line\n"), file.close())))
        elif "control" not in sys.argv:
            while not (ends and now() > ends[0]) and not refused(attempt(lambda: os.write(busy, b"other\n"))):
                time.sleep(0.0005)

    file, ends, outcomes = fs.open(f"c/{old}/{name}", "ab"), [], []
    os.getxattr(place, f"user.plait.after.{fs.session('c').token()}")
    os.link(place / old / name, place / name)
    busy = os.open(place / name, os.O_WRONLY | os.O_APPEND)
    threads(work, 3)
    attempt(lambda: os.close(busy))
    return not refused(outcomes[0])


end, lacking = now() + 30, []
for number in range(200):
    names = [f"log{number}", f"run{number + 1}/log{number}"]
    fs.session("c").wait_for(session.token())
    if is_confirmed(f"run{number}", f"run{number + 1}", names[0]):
        session.wait_for(session.site_token())
        lacking = [name for name in names if b"line\n" not in session.get(name)]
    if lacking or now() > end:
        break
check("names that lack the line", not lacking, f"{lacking} in round {number}")
verdict("the line under both names")
