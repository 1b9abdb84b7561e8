# xfail soon
"""The link between two of a site's three nodes fails while a job writes under a lock. The job ends well, and unlocks.
Another mount must then get the lock. `control` leaves the link up."""

import fcntl
import os
import threading

from rig import MNT, at, attempt, check, dev, mount, now, run, up, verdict
from triggers import CONTROL, client_file, until

# Twice the lease of a lock.
LIMIT = 20
NAMES = [f"lock{k}" for k in range(4)]

up("--node-links", nodes=3)
with at() as session:
    session.put_many({name: b"" for name in NAMES})
run("plait", "health", "--strict", "--wait", "90s", check=True)
cutter = run("plait", "status", check=True).stdout.split("cutter")[1].split()[0]
first, second = (node for node in ("arden-0", "arden-1", "arden-2") if node != cutter)
here, there = (mount("c", MNT / node, client_file(node).stem) for node in (first, second))

files, writes, is_cut = [os.open(here / name, os.O_RDWR) for name in NAMES], [], threading.Event()
fcntl.flock(files[0], fcntl.LOCK_EX)


def write(file):
    while not is_cut.is_set():
        attempt(lambda: (os.pwrite(file, b"x" * 4096, 0), os.fsync(file)))
        writes.append(file)


writers = [threading.Thread(target=write, args=(file,), daemon=True) for file in files]
for writer in writers:
    writer.start()
assert until(lambda: len(writes) > 40, 90), "the holder does not write"
if not CONTROL:
    dev("partition", first, second)
is_cut.set()
for writer in writers:
    writer.join()
ends = [attempt(lambda: fcntl.flock(files[0], fcntl.LOCK_UN))]
ends += [attempt(lambda file=file: os.close(file)) for file in files]
print(f"the holder's unlock and closes: {ends}")

outcomes, began = [], now()


def take():
    file = os.open(there / NAMES[0], os.O_RDWR)
    outcomes.append(attempt(lambda: fcntl.flock(file, fcntl.LOCK_EX)))


threading.Thread(target=take, daemon=True).start()
until(lambda: outcomes, 90 if CONTROL else LIMIT)
check("the next flock", outcomes == [None], f"{outcomes or 'no answer'} after {now() - began:.1f} s")
dev("heal")
until(lambda: outcomes, 30)
print(f"with the link up: {outcomes} after {now() - began:.1f} s")
verdict("a lock that its holder has released to go to the next program")
