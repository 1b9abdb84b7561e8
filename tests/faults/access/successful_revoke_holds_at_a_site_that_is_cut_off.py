"""One site is cut off from the other, and does not answer the operator while a user is revoked. Either `plait
admin revoke` fails, or the user can then neither read nor make a lasting write at that site. With `control`
the site answers the operator."""

import os
import signal
import sys
import time

from rig import CLUSTER, A, at, attempt, check, config, dev, pid_of, plait, refused, run, up, verdict

up(sites="arden,brisk")
run("plait", "credential", CLUSTER, "arden", "kim", "--write", "c", check=True)
with at() as s:
    s.put("f", b"good")
    s.flush()

dev("partition", "arden")
paused = [] if "control" in sys.argv else [pid_of(node) for node in A[:2]]
try:
    [os.kill(pid, signal.SIGSTOP) for pid in paused]
    revoke = run("plait", "admin", "revoke", CLUSTER, "kim")
finally:
    [os.kill(pid, signal.SIGCONT) for pid in paused]
time.sleep(8)


def use():
    with plait.connect(config("arden.kim"), "c", timeout=10) as s:
        read = s.get("f")
        s.put("f", b"revoked")
        return read


used = attempt(use)
dev("heal")
time.sleep(8)
seen = at("brisk").get("f")
holds = refused(used) and seen == b"good"
check(
    "a revocation that succeeded holds",
    revoke.returncode != 0 or holds,
    f"exit {revoke.returncode}, she read {used!r}, brisk shows {seen}",
)
verdict("revoke fails, or the credentials are refused")
