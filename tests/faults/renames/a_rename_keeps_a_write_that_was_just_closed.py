# also: option
"""A program appends to a file and closes it. Then a program in another mount at the site renames the file.
The closed write must be in some file afterwards, unless a call failed. By default three of the site's five
nodes are down meanwhile. Variant: `option` (all nodes are up, and the mounts have `--no-close-to-open`).
Control: all nodes are up, and the mounts have no option."""

import os
import sys
import threading
import time

from rig import TMP, at, attempt, check, dev, kill, leave, refused, spawn, up, verdict

threading.Timer(200, leave, (2, "expected the experiment to end; got a call that hangs")).start()
CONTROL = "control" in sys.argv

OPTION = "option" in sys.argv and not CONTROL
OUTAGE = not OPTION and not CONTROL
ROUNDS = 6 if OUTAGE else 40


def mount_with_options(name):
    (place := TMP / name).mkdir()
    process = spawn(["plait", "mount", "--timeout", "6", *["--no-close-to-open"] * OPTION, "c", place])
    while not os.path.ismount(place) and process.poll() is None:
        time.sleep(0.05)
    if process.poll() == 2 and OPTION:
        leave(0, "expected no loss; got no such option")
    assert process.poll() is None
    return place


def append(path):
    with open(path, "a") as file:
        file.write("closed\n")


up(nodes=5)
with at() as session:
    session.put_many((f"{k}", b"first\n") for k in range(ROUNDS))
one, two = map(mount_with_options, "ab")
down = [f"arden-{k}" for k in range(5) if OUTAGE and k >= 2]
kill(*down)
time.sleep(3 * OUTAGE)
closed, renamed = [], 0
for k in range(ROUNDS):
    if not refused(attempt(lambda: append(one / f"{k}"))):
        closed.append(k)
        renamed += not refused(attempt(lambda: os.rename(two / f"{k}", two / f"{k}.moved")))
if down:
    dev("up")
tokens = [os.getxattr(place, "user.plait.token").decode() for place in (one, two)]
with at(timeout=60) as session:
    for token in tokens:
        session.wait_for(token, timeout=60)
    has = lambda name: session.exists(name) and b"closed" in session.get(name)
    lost = [k for k in closed if not has(f"{k}") and not has(f"{k}.moved")]
check("closed writes in no file", not lost, f"{len(lost)} of {len(closed)}, after {renamed} renames")
verdict("none")
