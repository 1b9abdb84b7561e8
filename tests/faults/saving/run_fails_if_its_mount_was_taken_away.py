"""While the command of `plait run` computes, somebody runs `fusermount3 -u` on its directory, as a clean-up script does. The
command's output then goes to the local directory. `plait run` must fail and leave no token, or have the output in the container.
The control does not unmount."""

import sys
import time

from rig import MNT, TMP, at, check, now, run, spawn, up, verdict

up()
started, go, token = TMP / "started", TMP / "go", TMP / "token"
script = (
    f"echo 1 > {MNT}/first; touch {started}; until [ -e {go} ]; do sleep 0.05; done; echo 2 > {MNT}/result"
)
job, end = spawn(["plait", "run", "--token-file", token, "c", MNT, "--", "sh", "-c", script]), now() + 60
while not started.exists():
    assert now() < end and job.poll() is None, "the job did not start"
    time.sleep(0.05)
if "control" not in sys.argv:
    run("fusermount3", "-u", MNT)
go.touch()
code = job.wait(90)
saved = at().get_many(["result"]) == [b"2\n"]
got = f"exit {code}, token {token.exists()}, result in the container {saved}, in the local directory {(MNT / 'result').exists()}"
check("the job", saved or (code != 0 and not token.exists()), got)

verdict("a failure without a token, or the result in the container")
