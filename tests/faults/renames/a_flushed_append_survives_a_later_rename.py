"""A job logs through fsspec's mode "ab": it writes a line, and `flush()` returns. Only then does another
process at the same site rename the log. No node fails. Each line whose `flush()` and `close()` raised nothing
must be at the new path or at the old one. The second part rotates a busy log with `plait mv`. The control
copies the log instead of renaming it."""

import sys
import threading
import time

import fsspec
import plait
from rig import at, attempt, check, forks, refused, run, up, verdict

CONTROL = "control" in sys.argv
up(nodes=3)


def rotator(pipe):
    session = at()
    while path := pipe.recv():
        attempt(lambda: (session.copy if CONTROL else session.rename)(path, path + ".1"))
        session.publish()
        pipe.send(None)


pipe, theirs = forks.Pipe()
forks.Process(target=rotator, args=(theirs,), daemon=True).start()
fs = fsspec.filesystem("plait")


def lines_below(top):
    time.sleep(2)
    with at() as s:
        return {line for it in s.list(top) for line in s.get(it.path).split()}


confirmed = []
for k in range(20):
    fs.pipe(f"c/one/log{k}", b"head\n")
    file = fs.open(f"c/one/log{k}", "ab")
    file.write(b"line%d\n" % k)
    file.flush()
    pipe.send(f"one/log{k}")
    pipe.recv()
    if not refused(attempt(file.close)):
        confirmed.append(b"line%d" % k)
lost = set(confirmed) - lines_below("one")
check("lines flushed before the rename began", not lost, f"{len(lost)} of {len(confirmed)} lost")

confirmed, stop = [], threading.Event()


def log():
    number = 0
    while not stop.is_set():
        try:
            with fs.open("c/busy/log", "ab") as file:
                while not stop.is_set():
                    number += 1
                    file.write(b"%d\n" % number)
                    file.flush()
                    confirmed.append(b"%d" % number)
        except plait.StaleError:
            pass  # That line was refused.


(logger := threading.Thread(target=log, daemon=True)).start()
for k in range(10):
    time.sleep(0.5)
    run("plait", "cp" if CONTROL else "mv", "plait://c/busy/log", f"plait://c/busy/log.{k}")
stop.set()
logger.join(60)
lost = set(confirmed) - lines_below("busy")
check(
    "confirmed lines of a log rotated 10 times",
    confirmed and not lost,
    f"{len(lost)} of {len(confirmed)} lost",
)

verdict("every confirmed append at the old or the new path")
