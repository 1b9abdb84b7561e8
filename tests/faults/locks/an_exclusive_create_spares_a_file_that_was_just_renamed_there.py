"""One mount saves a result with `mv tmp x` while another makes a default with O_EXCL, link or RENAME_NOREPLACE. No fault.

In either order the result is what stays. With `control`, both use one mount."""

import os
import random
import sys
import threading
import time

from rig import TMP, at, attempt, check, mount, no_replace, refused, threads, up, verdict

up(nodes=3)
with at() as s:
    s.mkdir("d")
one = mount("c", TMP / "one") / "d"
two = one if "control" in sys.argv else mount("c", TMP / "two") / "d"


def exclusive(spare, path):
    with open(path, "xb", buffering=0) as file:
        file.write(b"default")


def append(path, data, flags=0, pause=0):
    """The exclusive creator appends too: on any file system, a write at offset 0 may cover an earlier append."""
    file = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND | flags, 0o644)
    try:
        time.sleep(pause)
        os.write(file, data)
    finally:
        os.close(file)


for name, make in {"O_EXCL": exclusive, "link": os.link, "RENAME_NOREPLACE": no_replace}.items():
    lost = 0
    for n in range(150):
        x, got, gate = f"{name}{n}", {}, threading.Barrier(2)
        (one / f"{x}.tmp").write_bytes(b"result")
        (two / f"{x}.default").write_bytes(b"default")
        calls = [lambda: os.rename(one / f"{x}.tmp", one / x), lambda: make(two / f"{x}.default", two / x)]

        def race(k):
            gate.wait()
            time.sleep(random.random() * 0.004)
            got[k] = attempt(calls[k])

        threads(race, 2)
        lost += not refused(got[0]) and (one / x).read_bytes() != b"result"
    check(f"results that {name} replaced", not lost, f"{lost} of 150")
lost = 0
for n in range(150):
    x, got, gate = f"log{n}", {}, threading.Barrier(2)
    calls = [lambda: append(one / x, b"result"), lambda: append(two / x, b"default", os.O_EXCL, 0.01)]
    threads(race, 2)
    lost += not refused(got[0]) and b"result" not in (one / x).read_bytes()
check("closed appends that O_EXCL erased", not lost, f"{lost} of 150")
verdict("an exclusive creation to replace no file")
