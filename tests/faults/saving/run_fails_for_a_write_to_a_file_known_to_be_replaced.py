"""A job has a file open for appending, and another process replaces it. The job lists its directory with `ls -l`, then writes a line
and, as scripts do, ignores the error. `close` and `plait run` must fail, as they do in the control, which does not list."""

import sys
import time

from rig import MNT, TMP, at, check, now, spawn, up, verdict

up()
with at() as s:
    s.put("out", b"old\n")
started, go, token = TMP / "started", TMP / "go", TMP / "token"
look = "true" if "control" in sys.argv else f"ls -l {MNT}"
script = f"exec 3>> {MNT}/out; touch {started}; until [ -e {go} ]; do sleep 0.05; done; {look}; echo result >&3; echo done"
job, end = spawn(["plait", "run", "--token-file", token, "c", MNT, "--", "sh", "-c", script]), now() + 60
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
