# xfail
"""Arden is cut off. The operator revokes a user; Brisk and Corvel confirm, and Arden does not answer her. Half a minute later
the user opens a new session at Arden, replaces one flushed file and deletes another. The partition heals. Her session may be
refused, or her writes withheld, as at a site that waits. They must not change the files at the sites that had confirmed.
With `pause` Arden only stands still for the command, and its link returns a few seconds after it wakes.
With `control` Arden answers the operator."""

import os
import signal
import sys
import time

from commands import CONTROL, issue
from rig import CLUSTER, A, at, attempt, check, dev, pid_of, plait, run, up, verdict

up("--threads", "1", sites="arden,brisk,corvel")
kim, kim_at_brisk = issue("kim", "--write", "c"), issue("kim", "--write", "c", site="brisk")
with at() as session:
    session.put_many({"a": b"good", "b": b"good"})
    session.flush()
time.sleep(1)

dev("partition", "arden")
# The dev cluster's partition does not part the operator from a site, so Arden's nodes stand still for her command.
paused = [] if CONTROL else [pid_of(node) for node in A[:2]]
try:
    [os.kill(pid, signal.SIGSTOP) for pid in paused]
    revoke = run("plait", "admin", "revoke", CLUSTER, "kim")
finally:
    [os.kill(pid, signal.SIGCONT) for pid in paused]
print("revoke:", revoke.returncode, revoke.stderr.strip())
denied = attempt(lambda: at(kim_at_brisk, timeout=5).get("a"))
check("Brisk refuses her (control)", isinstance(denied, plait.DeniedError), repr(denied))
time.sleep(0 if "pause" in sys.argv else 30)


def use():
    with at(kim, timeout=10) as session:
        read = session.get("a")
        session.put("a", b"revoked")
        session.delete("b")
        return read


print("her new session at Arden:", repr(attempt(use)))
dev("heal")
time.sleep(10)
for site in "brisk", "corvel":
    seen = at(site).get_many(["a", "b"])
    check(f"the files at {site}", list(seen) == [b"good"] * 2, list(seen))
verdict("no effect of writes that were made long after the revocation")
