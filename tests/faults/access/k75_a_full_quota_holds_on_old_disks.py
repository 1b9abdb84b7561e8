# xfail
"""A container is at its quota. Arden is cut off and gets disks from when the container was empty. It must take no more."""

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
check("a put beyond the quota", refused(put), repr(put))
verdict("a refusal")
