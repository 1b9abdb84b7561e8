"""Two threads share a session, and create a snapshot of one name at the same moment, while another process
keeps writing. One may be refused. Each that succeeds must have a snapshot of its own, or at least one whose
bytes never change. Control: each thread has its own session."""

import sys
import threading
import time

from rig import at, attempt, check, forks, refused, threads, up, verdict

up(nodes=3)
with at() as session:
    session.put("counter", b"0")


def count():
    writer = at()
    for k in range(100_000):
        writer.put("counter", b"%d" % k)


forks.Process(target=count, daemon=True).start()
shared = at()
sessions = [shared, at() if "control" in sys.argv else shared]
rounds, both, merged, changed = 150, 0, 0, []
for k in range(rounds):
    made, barrier = [], threading.Barrier(2)

    def create(worker):
        barrier.wait()
        time.sleep(worker * (k % 10) * 0.0005)
        if not refused(snapshot := attempt(lambda: sessions[worker].create_snapshot(f"s{k}"))):
            made.append((snapshot, sessions[worker].snapshot(snapshot.name).get("counter")))

    threads(create, 2)
    shared.wait_for(sessions[1].token())
    listed = [it for it in shared.snapshots() if it.name.split("~")[0] == f"s{k}"]
    both += len(made) == 2
    merged += len(listed) < len(made)
    kept = [shared.snapshot(it.name).get("counter") for it in listed]
    changed += [(made, listed, kept)] * any(data not in kept for _, data in made)
    shared.delete_snapshot(f"s{k}")
print(changed[:1])
check(
    "names with fewer snapshots than successful calls",
    merged == 0,
    f"{merged} of {rounds}; both calls succeeded for {both}",
)
check("snapshots that were created and read, and whose bytes no snapshot then had", not changed, len(changed))
verdict("a snapshot for each call that succeeded")
