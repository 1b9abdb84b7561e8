"""A container is at its quota. Arden is cut off and gets disks from when the container was empty. It goes by the count
on those, as docs/access.md says. Once it has caught up it must take no more."""

import itertools

import plait
from commands import until
from rig import CLUSTER, A, at, attempt, back_up, check, dev, kill, refused, restore, run, start, up, verdict

up("--threads", "1", sites="arden,brisk")
run("plait", "admin", "quota", CLUSTER, "c", "--files", "1", check=True)
kill(*A[:2])
back_up(*A[:2])
dev("up")
with at() as session:
    session.put("first", b"1")
    session.flush(60)
kill(*A[:2])
restore(*A[:2])
dev("partition", "arden")
start(*A[:2])
put = attempt(lambda: at(timeout=30).put("second", b"2"))
check("a put in the partition", not refused(put), repr(put))
dev("heal")
with at(timeout=60) as session:
    check("the file that the old disks lacked", session.get("first") == b"1", "read")
    names = (f"more{k}" for k in itertools.count())
    is_refused = until(
        lambda: isinstance(attempt(lambda: session.put(next(names), b"3")), plait.QuotaError), 30
    )
check("puts after the heal are refused", is_refused, is_refused)
verdict("the quota to hold again")
