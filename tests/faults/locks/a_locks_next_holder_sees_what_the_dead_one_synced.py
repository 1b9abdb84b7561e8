# timed
"""At a site of five nodes a program appends to a file under `flock`, and its `fsync` returns. Before that is
published (the cutter pauses for a moment), its mount dies, and so do the two nodes with the write. A program
in another mount then takes the lock. It may wait or fail; if it reads the file, that must have the synced
line. In the control one of those two nodes survives."""

import fcntl
import os
import signal
import sys
import threading
import time

import rig
from rig import CLUSTER, TMP, at, attempt, check, dev, mount, pid_of, refused, run, up, verdict

up(nodes=5)
nodes, second = [f"arden-{k}" for k in range(5)], mount("c", TMP / "second")
for round in range(50):
    place, line = mount("c", TMP / f"first{round}"), os.urandom(16).hex().encode()
    process, pids = rig._children[-1], {node: pid_of(node) for node in nodes}
    file = os.open(place / f"ledger{round}", os.O_CREAT | os.O_WRONLY | os.O_APPEND)
    fcntl.flock(file, fcntl.LOCK_EX)
    os.fsync(file)
    time.sleep(0.2)
    status = at().status()
    cutter = status["cutter"]
    os.kill(pids[cutter], signal.SIGSTOP)
    began = time.monotonic()
    os.write(file, line)
    os.fsync(file)
    is_prompt = time.monotonic() - began < 0.1
    for pid in pids.values():
        os.kill(pid, signal.SIGSTOP)
    process.kill()
    process.wait()
    attempt(lambda: os.close(file))
    holders = [node for node in nodes if run("grep", "-rqa", line, CLUSTER / node / "data").returncode == 0]
    left = {shard for it in status["nodes"] if it["name"] not in holders for shard in it["ready_shards"]}
    is_set = is_prompt and len(holders) == 2 and cutter not in holders and len(left) == 2
    dying = holders[: 1 if "control" in sys.argv else 2] if is_set else []
    for node, pid in sorted(pids.items(), key=lambda it: it[0] not in dying):
        os.kill(pid, signal.SIGKILL if node in dying else signal.SIGCONT)
    time.sleep(2)
    if is_set:
        break
check("the synced write is on two disks (control)", is_set, f"in round {round}")
seen = []


def hold():
    path = second / f"ledger{round}"
    with open(path, "r+b", buffering=0) as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        return path.read_bytes()


holder = threading.Thread(target=lambda: seen.append(attempt(hold)), daemon=True)
holder.start()
holder.join(50)
found = list(seen)
dev("up")
time.sleep(3)
later = attempt(lambda: at().get(f"ledger{round}"))
check(
    "what the next holder read",
    not found or refused(found[0]) or line in found[0],
    f"{found}; with all nodes back the file has {later!r}",
)
verdict("the next holder sees all that a dead one had synced, or waits")
