"""Two mounts at a site of three nodes have `--timeout 1` (or the number given as an argument). A program
appends to a file in one and closes it, and then renames it in the other, file after file. Now and then one
node, the cutter, pauses for four seconds. Most nodes always run, so each closed append must be in some file
afterwards, unless a call failed. Control: the default time-out."""

import os
import signal
import sys
import threading
import time

from rig import TMP, at, attempt, check, leave, pid_of, refused, spawn, up, verdict

threading.Timer(220, leave, (2, "expected the experiment to end; got a call that hangs")).start()
TIMEOUT = "30" if "control" in sys.argv else next((word for word in sys.argv if word.isdigit()), "1")


def mount(name):
    (place := TMP / name).mkdir()
    process = spawn(["plait", "mount", "--timeout", TIMEOUT, "c", place])
    while not os.path.ismount(place) and process.poll() is None:
        time.sleep(0.05)
    if process.poll() == 2:
        leave(0, "expected no loss; got a refusal of that time-out")
    assert process.poll() is None
    return place


def append(path):
    with open(path, "a") as file:
        file.write("closed\n")


def pauses():
    for _ in range(8):
        time.sleep(4)
        cutter = pid_of(at().status()["cutter"])
        os.kill(cutter, signal.SIGSTOP)
        time.sleep(4)
        os.kill(cutter, signal.SIGCONT)


up(nodes=3)
with at() as session:
    session.put_many((f"{k}", b"first\n") for k in range(20_000))
one, two = map(mount, "ab")
(pausing := threading.Thread(target=pauses, daemon=True)).start()
done, failed = [], 0
for k in range(20_000):
    if not pausing.is_alive():
        break
    if refused(attempt(lambda: (append(one / f"{k}"), os.rename(two / f"{k}", two / f"{k}.moved")))):
        failed += 1
    else:
        done.append(k)
pausing.join()
time.sleep(2)
with at(timeout=60) as session:
    session.wait_for(session.site_token())
    files = zip(done, session.get_many(f"{k}" for k in done), session.get_many(f"{k}.moved" for k in done))
    lost = [k for k, old, new in files if b"closed" not in (old or b"") + (new or b"")]
check(
    "closed appends in no file",
    not lost,
    f"{len(lost)} of {len(done)}, in 8 pauses; {failed} other rounds failed",
)
verdict("none")
