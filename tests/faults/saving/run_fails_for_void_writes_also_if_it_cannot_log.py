"""A job's standard error is on a full disk. It writes through an open file that another process has replaced, so the write is void.
`plait run` must fail and leave no token. In the control its standard error works."""

import subprocess
import sys
import time

from rig import MNT, TMP, at, check, now, spawn, up, verdict

up()
with at() as s:
    s.put("out", b"old\n")
started, go, token = TMP / "started", TMP / "go", TMP / "token"
script = f"exec 3>> {MNT}/out; touch {started}; until [ -e {go} ]; do sleep 0.05; done; echo result >&3"
log = subprocess.DEVNULL if "control" in sys.argv else open("/dev/full", "w")
job, end = (
    spawn(["plait", "run", "--token-file", token, "c", MNT, "--", "sh", "-c", script], stderr=log),
    now() + 60,
)
while not started.exists():
    assert now() < end and job.poll() is None, "the job did not start"
    time.sleep(0.05)
with at() as s:
    s.put("out", b"other\n")
time.sleep(1)
go.touch()
code = job.wait(90)
content = at().get("out")
check(
    "the job",
    b"result" in content or (code != 0 and not token.exists()),
    f"exit {code}, token {token.exists()}, file {content}",
)

verdict("a failure without a token")
