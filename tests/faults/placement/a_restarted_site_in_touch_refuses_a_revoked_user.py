# also: pair; xfail soon
"""Kim is revoked while Arden is down. Arden then starts with all its links sound, so it must refuse her "before it serves its
first read". The site that knows of the revocation is a small one, and Arden the only ordinary one. With `pair`, the container
is placed at Arden and Brisk, both were down, and Corvel knows. In the control no site is small and no container placed."""

import sys
import threading
import time

from _placed import CONTROL, admin, until
from rig import CLUSTER, A, B, at, attempt, check, dev, kill, plait, run, verdict

if "pair" in sys.argv:
    dev("up", "--rtt", "20,300,300")
    assert CONTROL or until(lambda: admin("place", "c", "--sites", "arden,brisk"))
    down = A + B
else:
    dev("up", "--sites", "arden", "--rtt", "150")
    dev("add", "dunmore", *([] if CONTROL else ["--placed-only"]))
    assert until(lambda: admin("apply"))
    down = A
run("plait", "credential", CLUSTER, "arden", "kim", "--write", "c", check=True)
with at() as session:
    session.put_many({"f": b"secret", "g": b"ours"})
kill(*down)
assert until(lambda: "in force at 3 of" in run("plait", "admin", "revoke", CLUSTER, "kim").stdout)

reads, denied = [], threading.Event()


def use():
    session = at("arden.kim", timeout=1)
    reads.append(session.get("f"))
    session.put("g", b"Kim's")


def insist():
    while not denied.wait(0.02):
        if isinstance(attempt(use), plait.DeniedError):
            denied.set()


jobs = [threading.Thread(target=insist, daemon=True) for _ in range(6)]
for job in jobs:
    job.start()
    time.sleep(0.15)
dev("up")
assert denied.wait(60), "Kim is never refused"
for job in jobs:
    job.join()
check("Kim's reads", not reads, f"{len(reads)} gave {set(reads)}")
check("the file that she replaced", (seen := at().get("g")) == b"ours", seen)
verdict("a restarted site to refuse a user whom a site in reach has revoked")
