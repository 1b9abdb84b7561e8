# needs root
"""One of seven machines has a disk that another program fills while jobs write through that node. They move to
the other machines and go on. The site's first mount must then start, and read, write, remove and rename files.
In the control the disk fills while nobody writes. Needs root, and strace, which shows that a write met the
full disk."""

import contextlib
import os
import shutil
import sys
import time

from rig import (
    CLUSTER,
    MNT,
    TMP,
    A,
    at,
    attempt,
    check,
    dev,
    in_namespaces,
    inside,
    leave,
    now,
    pid_of,
    refused,
    run,
    spawn,
    threads,
    up,
    verdict,
)
from routes import at_node

if not inside():
    leave(in_namespaces("-m", "control" if "control" in sys.argv else "trigger"))
CONTROL = inside() == "control"


up("--threads", "1", nodes=7)
dev("stop", A[0])
shutil.rmtree(data := CLUSTER / A[0] / "data")
data.mkdir()
run("mount", "-t", "tmpfs", "-o", "size=100m", "disk", data, check=True)
dev("up")
other = os.open(data / "other-program.log", os.O_WRONLY | os.O_CREAT)
calls, trace = "trace=write,writev,pwrite64,pwritev,pwritev2,fallocate", TMP / "failed-calls"
spawn(["strace", "-qfyZ", "-s0", "-o", trace, "-e", calls, "-p", str(pid_of(A[0]))])


def refusals():
    """How many writes to the node's lanes have found no space."""
    return sum("/data/lanes/" in line and "ENOSPC" in line for line in trace.read_text().splitlines())


def fill():
    for _ in range(60):
        with contextlib.suppress(OSError):
            os.posix_fallocate(other, os.fstat(other).st_size, max(4096, shutil.disk_usage(data).free // 2))


def work(number):
    if number == len(sessions):
        time.sleep(2 if CONTROL else 0.5)
        return fill()
    end = now() + 1
    while now() < end:
        sessions[number].put(f"f{number}", os.urandom(8000))
        time.sleep(0.02)


# The disk must fill between two of the node's looks at it, so it gets a few tries.
for tries in range(1, 11):
    os.ftruncate(other, 0)
    os.posix_fallocate(other, 0, shutil.disk_usage(data).free - (20 << 20))
    time.sleep(3)
    sessions, before = [at_node(A[0]) for _ in range(4)], refusals()
    threads(work, len(sessions) + 1)
    time.sleep(2)
    met = refusals() - before
    if CONTROL or (met and (tries >= 4 or not at().status()["caught_up"])):
        break
if not CONTROL:
    check("writes that met the full disk (control)", met, met)
check(
    "plain writes go on (control)",
    not refused(outcome := attempt(lambda: at().put("plain", b"data"))),
    outcome,
)

process = spawn(["plait", "mount", "c", MNT])
while process.poll() is None and not os.path.ismount(MNT):
    time.sleep(0.05)
check("the mount starts", process.poll() is None, f"exit code {process.poll()}")
calls = {
    "a read": lambda: len((MNT / "f1").read_bytes()),
    "a write": lambda: (MNT / "new").write_text("x"),
    "a removal": (MNT / "f2").unlink,
    "a rename": lambda: os.rename(MNT / "f3", MNT / "moved"),
}
for name, call in calls.items():
    if process.poll() is not None or refused(outcome):
        break
    check(name, not refused(outcome := attempt(call)), repr(outcome))

verdict("mounts to work while one machine of seven is full")
