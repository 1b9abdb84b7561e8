# needs root
"""One machine of three (or of the number given as an argument) has a disk that hangs: its syncs never return.
Its writers move to the others. Two jobs then mount the container, with no options. One appends to a file and
closes it, and the other then renames it, file after file. Most nodes are sound, so each closed append must be
in some file once the disk works again, unless a call or a mount failed. Control: that machine is silent
altogether. Needs strace, which holds the syncs."""

import os
import signal
import sys
import threading
import time

from rig import TMP, A, at, attempt, check, leave, now, pid_of, refused, run, spawn, up, verdict

threading.Timer(220, leave, (2, "expected the experiment to end; got a call that hangs")).start()
NODES, FILES = next((int(word) for word in sys.argv if word.isdigit()), 3), 200


def mount(name):
    (place := TMP / name).mkdir()
    process = spawn(["plait", "mount", "c", place])
    while not os.path.ismount(place):
        assert process.poll() is None, "the mount did not start"
        time.sleep(0.05)
    return process, place


def append(path):
    with open(path, "a") as file:
        file.write("closed\n")


up("--threads", "1", nodes=NODES)
writers = [at(timeout=20) for _ in range(8 * NODES)]
for writer in writers:
    writer.put("other", b"")
with at() as session:
    session.put_many((f"{k}", b"first\n") for k in range(FILES))
time.sleep(2)
if "control" in sys.argv:
    os.kill(pid_of(A[0]), signal.SIGSTOP)
else:
    hang = ["-e", "trace=fdatasync,fsync", "-e", "inject=fdatasync,fsync:delay_enter=230s"]
    tracer = spawn(["strace", "-qf", "-o", os.devnull, *hang, "-p", str(pid_of(A[0]))])
    time.sleep(0.5)
for writer in writers:
    writer.put("other", b"data")
time.sleep(3)
(first, one), (second, two) = map(mount, "ab")
done, end = [], now() + 90
for k in range(FILES):
    if now() < end and not refused(
        attempt(lambda: (append(one / f"{k}"), os.rename(two / f"{k}", two / f"{k}.moved")))
    ):
        done.append(k)
for place in (one, two):
    run("fusermount3", "-u", place)
codes = first.wait(40), second.wait(40)
os.kill(pid_of(A[0]), signal.SIGCONT) if "control" in sys.argv else tracer.kill()
time.sleep(5)
session = at(timeout=60)
session.wait_for(session.site_token())
files = zip(done, session.get_many(f"{k}" for k in done), session.get_many(f"{k}.moved" for k in done))
lost = [k for k, old, new in files if b"closed" not in (old or b"") + (new or b"")]
check(
    "closed appends in no file",
    not lost or any(codes),
    f"{len(lost)} of {len(done)}; the mounts' exit codes {codes}",
)
verdict("none, or a failure")
