"""Under `set -e`, a job appends to a log past the quota. Another session renames the log, and the job makes a marker.
A command must fail, or the log have the line. With `control`, nobody renames it."""

import sys
import time

from rig import CLUSTER, at, check, mount, run, up, verdict

up(nodes=3)
with at() as session:
    session.put_many({"input": bytes((1 << 20) - 100), "log": b"first\n"})
run("plait", "admin", "quota", CLUSTER, "c", "--bytes", "1MiB", check=True)
time.sleep(3)
rotate = "true" if "control" in sys.argv else "plait mv c/log c/log.1"
done = run("bash", "-ec", f"echo {'2' * 500} >> log; sleep 1; {rotate}; sleep 1; touch done", cwd=mount("c"))
time.sleep(1)
*logs, marker = at().get_many(["log", "log.1", "done"])
is_right = marker is None or any(b"222" in (it or b"") for it in logs)
check(
    "the job", is_right, f"exit code {done.returncode}, marker {marker}, logs {logs}, stderr {done.stderr!r}"
)
verdict("no marker without the data before it")
