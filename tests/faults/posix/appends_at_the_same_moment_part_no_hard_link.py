"""Three mounts append to a log that a backup has linked. Each append must succeed, and be in both names. In the
control they append under `flock`."""

import fcntl
import os
import sys

from rig import TMP, attempt, check, mount, now, refused, threads, up, verdict

up(nodes=3)
mounts = [mount("c", TMP / name) for name in "abc"]
(mounts[0] / "log").touch()
os.link(mounts[0] / "log", mounts[0] / "backup")
saved, failed, end = set(), set(), now() + 3


def append(place, line):
    with open(place / "log", "a") as file:
        if "control" in sys.argv:
            fcntl.flock(file, fcntl.LOCK_EX)
        file.write(f"{line}\n")


def work(number):
    while now() < end:
        line = f"{number}:{now()}"
        (failed if refused(attempt(lambda: append(mounts[number], line))) else saved).add(line)


threads(work, 3)
for name in ("log", "backup"):
    missing = saved - set((mounts[0] / name).read_text().split())
    check(f"appends that {name} lacks", saved and not missing, f"{len(missing)} of {len(saved)}")
check("appends that failed", not failed, len(failed))
verdict("each append in both names")
