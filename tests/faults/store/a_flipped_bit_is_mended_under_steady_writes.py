"""A site holds a few megabytes of results, while a job writes and deletes scratch files at a steady 8 MiB a
second. One bit of a result flips on one disk. The site stores about 40 MB at a time, which the scrub (4 MiB a
second) reads in ten seconds. After 120 s the other disk is replaced by an empty one. The result must still be
readable: the bit has had time to be mended. The control has no job."""

import os
import shutil
import sys
import time

from rig import CLUSTER, A, at, attempt, check, disk_mib, forks, kill, now, run, start, up, verdict

up("--retention", "2s")
result = os.urandom(50_000)


def stored(node, pattern="*"):
    """The files of the node that have the result's first bytes."""
    paths = (CLUSTER / node / "data/lanes").glob(f"*/{pattern}")
    return [
        path
        for path in paths
        if isinstance(found := attempt(path.read_bytes), bytes) and result[:64] in found
    ]


def job():
    session, began = at(container="scratch"), now()
    for number in range(8 * 200):
        session.put("scratch", os.urandom(1 << 20))
        time.sleep(max(0, began + number / 8 - now()))


def has_found_it():
    lines = run("plait", "metrics", A[0], check=True).stdout.splitlines()
    return any(line.startswith("plait_damaged_bytes_total") and float(line.split()[-1]) > 0 for line in lines)


with at() as s:
    s.put("result", result)
    s.put("draft", os.urandom(100_000))
    s.delete("draft")
deadline = now() + 45
while not stored(A[0], "*.pack") or stored(A[0], "*.seg"):
    assert now() < deadline, "the draft was not freed"
    time.sleep(0.5)

if "control" not in sys.argv:
    (writer := forks.Process(target=job)).start()
time.sleep(15)
(path,) = stored(A[0])
with open(path, "r+b") as file:
    offset = file.read().index(result[:64]) + 1000
    os.pwrite(file.fileno(), bytes([result[1000] ^ 4]), offset)
    os.fsync(file.fileno())

began, most = now(), 0
while now() < began + 120 and not has_found_it():
    most = max(most, disk_mib() / 2)
    time.sleep(2)
print(
    f"the node {'found' if has_found_it() else 'had not found'} the bit after {now() - began:.0f} s; it stored at most {most:.0f} MiB"
)
if "control" not in sys.argv:
    check("the job kept running (control)", writer.is_alive(), writer.is_alive())
    writer.kill()
check(
    "the site is healthy (control)",
    run("plait", "health", "--strict", "--wait", "20s").returncode == 0,
    "asked",
)

kill(A[1])
shutil.rmtree(CLUSTER / A[1] / "data")
start(A[1])
run("plait", "health", "--strict", "--wait", "10s")
got = attempt(lambda: at(timeout=10).get("result"))
check("the result after the loss of one disk", got == result, "intact" if got == result else repr(got)[:200])

verdict("a flipped bit to be mended, so that the result outlasts the loss of the other disk")
