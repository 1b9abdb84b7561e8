"""A program appends to a file under `flock` when its site loses power, so that the write is on one disk only.
The other two nodes start, and a program in a new mount takes the lock and reads the file. While it holds the
lock, the third node returns. The file must not change under the holder; locking or reading may fail. In the
control all three nodes start together."""

import fcntl
import os
import signal
import sys
import threading
import time

import rig
from rig import CLUSTER, TMP, A, attempt, check, dev, mount, pid_of, refused, run, start, up, verdict

up(nodes=3)
for round in range(14):
    place, line = mount("c", TMP / f"first{round}"), os.urandom(16).hex().encode()
    process, pids = rig._children[-1], [pid_of(node) for node in A]
    file = os.open(place / f"ledger{round}", os.O_CREAT | os.O_WRONLY | os.O_APPEND)
    fcntl.flock(file, fcntl.LOCK_EX)
    os.write(file, b"old\n")
    os.fsync(file)
    time.sleep(0.1)
    os.kill(pids[round % 3], signal.SIGSTOP)
    threading.Thread(target=attempt, args=(lambda: os.write(file, line),), daemon=True).start()
    time.sleep(0.04)
    for pid in (*pids, process.pid):
        os.kill(pid, signal.SIGKILL)
    process.wait()
    attempt(lambda: os.close(file))
    time.sleep(0.5)
    holders = [node for node in A if run("grep", "-rqa", line, CLUSTER / node / "data").returncode == 0]
    if len(holders) == 1:
        break
    dev("up")
check("the write is on one disk (control)", len(holders) == 1, f"in round {round}")
start(*(node for node in A if node not in holders or "control" in sys.argv))
time.sleep(6)


def hold():
    path = mount("c", TMP / "second") / f"ledger{round}"
    with open(path, "r+b", buffering=0) as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        before = path.read_bytes()
        dev("up")
        time.sleep(8)
        return before, path.read_bytes()


seen = attempt(hold)
check("the file under the lock, before and after", refused(seen) or seen[0] == seen[1], repr(seen))
verdict("a holder sees all that earlier holders wrote")
