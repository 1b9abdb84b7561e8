"""A job replaces a flushed file and reads its new version back. Arden's disks then go back to a backup before
the slow link has carried that version, and the operator declares what `plait status` lists lost, as the
manual says. The job's session lives on. It reads its own writes and its views never go backward, or else the
read fails: so it must get its new version or an error, never the old bytes. In the control the job flushes
first."""

import os
import sys
import time

from rig import (
    CLUSTER,
    A,
    at,
    attempt,
    back_up,
    check,
    kill,
    now,
    plait,
    refused,
    restore,
    run,
    start,
    up,
    verdict,
)

up("--rtt", "20", sites="arden,brisk", nodes=3)
with at() as s:
    s.put("state", b"old")
    s.flush()
kill(*A)
back_up(*A)
start(*A)
run("plait", "health", "--strict", "--wait", "60s", check=True)
run("plait", "admin", "cap", CLUSTER, "arden", "brisk", "2", check=True)

job, new = at(timeout=10), os.urandom(5 << 20)
job.put("state", new)
job.put("result", b"42")
job.publish()
check("the job reads its writes (control)", job.get_many(["state", "result"]) == [new, b"42"], "yes")
job.flush(timeout=90) if "control" in sys.argv else time.sleep(2)
kill(*A)
restore(*A)
start(*A)

deadline = now() + 90
while run("plait", "health", "--wait", "5s").returncode:
    assert now() < deadline, "the site does not serve"
    for lane in {it["lane"] for it in at().status()["missing"] if "control" not in sys.argv}:
        print(run("plait", "admin", "declare-lost", CLUSTER, lane, "--yes").stdout.strip())
got = attempt(lambda: job.get("state"))
is_told = refused(got) and not isinstance(got, plait.NotFoundError)
check(
    "the job's next read of the file that it wrote",
    is_told or got == new,
    "its new version" if got == new else repr(got)[:200],
)
got = attempt(lambda: job.exists("result"))
check("whether its result exists", got is not False, got)

verdict("a session to read its own writes, or fail")
