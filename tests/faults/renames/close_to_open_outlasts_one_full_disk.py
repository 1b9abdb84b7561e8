# needs root
"""One of seven machines has a disk that is 80% full, and another program takes the rest while jobs write
through that node. Two jobs then mount the container, with no options. One appends to a file and closes it,
and the other then renames it, file after file. All nodes run, so each closed append must be in some file
afterwards, unless a call failed. Control: the disk fills while nobody writes."""

import contextlib
import os
import shutil
import sys
import threading
import time

from rig import (
    CLUSTER,
    TMP,
    A,
    at,
    attempt,
    check,
    dev,
    leave,
    mount,
    now,
    refused,
    run,
    threads,
    up,
    verdict,
)
from routes import at_node

threading.Timer(230, leave, (2, "expected the experiment to end; got a call that hangs")).start()
CONTROL, FILES = "control" in sys.argv, 200


def work(number):
    if number == len(sessions):
        time.sleep(2 if CONTROL else 0.5)
        for _ in range(60):
            with contextlib.suppress(OSError):
                os.posix_fallocate(
                    other, os.fstat(other).st_size, max(4096, shutil.disk_usage(data).free // 2)
                )
        return
    end = now() + 1
    while now() < end:
        attempt(lambda: sessions[number].put(f"f{number}", os.urandom(8000)))
        time.sleep(0.02)


def append(path):
    with open(path, "a") as file:
        file.write("closed\n")


up("--threads", "1", nodes=7)
dev("stop", A[0])
shutil.rmtree(data := CLUSTER / A[0] / "data")
data.mkdir()
run("mount", "-t", "tmpfs", "-o", "size=100m,mode=700", "disk", data, check=True)
dev("up")
with at() as session:
    session.put_many((f"{k}", b"first\n") for k in range(FILES))
other = os.open(data / "other-program.log", os.O_WRONLY | os.O_CREAT)
# The disk must fill between two of the node's looks at it, so it gets a few tries.
for _ in range(6):
    os.ftruncate(other, 0)
    os.posix_fallocate(other, 0, shutil.disk_usage(data).free - (20 << 20))
    time.sleep(3)
    sessions = [at_node(A[0]) for _ in range(4)]
    threads(work, len(sessions) + 1)
    time.sleep(2)
    if CONTROL or not at().status()["caught_up"]:
        break
one, two = mount("c", TMP / "a"), mount("c", TMP / "b")
done, end = [], now() + 70
for k in range(FILES):
    if now() < end and not refused(
        attempt(lambda: (append(one / f"{k}"), os.rename(two / f"{k}", two / f"{k}.moved")))
    ):
        done.append(k)
health = run("plait", "health").returncode
os.ftruncate(other, 0)
time.sleep(5)
session = at(timeout=60)
for place in (one, two):
    session.wait_for(os.getxattr(place, "user.plait.token").decode())
files = zip(done, session.get_many(f"{k}" for k in done), session.get_many(f"{k}.moved" for k in done))
lost = [k for k, old, new in files if b"closed" not in (old or b"") + (new or b"")]
check("closed appends in no file", not lost, f"{len(lost)} of {len(done)}; health's exit code {health}")
verdict("none")
