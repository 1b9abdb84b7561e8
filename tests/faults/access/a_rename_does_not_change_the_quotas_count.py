# heavy
"""A container has 100,000 files under a quota of 120,000. One job renames their directory, as a step that commits its output does. Another
overwrites one small file. The container never has more than 100,001 files, so no put may be refused. The control renames a small directory."""

import sys
import threading
import time

from rig import CLUSTER, at, attempt, check, now, plait, run, up, verdict

up(nodes=2)
s = at(timeout=60)
s.put_many({f"a/{k % 100}/{k}": b"x" for k in range(100_000)})
s.mkdir("a-small")
s.publish()
run("plait", "admin", "quota", CLUSTER, "c", "--files", "120000", check=True)
refusals, counts, done = [], set(), threading.Event()


def write():
    other = at(timeout=60)
    while not done.wait(0.1):
        if isinstance(outcome := attempt(lambda: other.put("progress", b"x")), plait.QuotaError):
            refusals.append(str(outcome))
        counts.update(
            int(it.split()[1])
            for it in run("plait", "quota", "c").stdout.splitlines()
            if it.startswith("files")
        )


writer = threading.Thread(target=write)
writer.start()
names, end, renames = ["a-small", "z-small"] if "control" in sys.argv else ["a", "z"], now() + 90, 0
while now() < end and renames < 24 and not refusals:
    s.rename(*names)
    s.publish()
    names, renames = names[::-1], renames + 1
    time.sleep(0.5)
done.set()
writer.join()
print(f"after {renames} renames, `plait quota` has said", sorted(counts))
check("puts that were refused", not refusals, f"{len(refusals)} {refusals[:1]}")
verdict("no refusal in a container that has 20,000 files to spare")
