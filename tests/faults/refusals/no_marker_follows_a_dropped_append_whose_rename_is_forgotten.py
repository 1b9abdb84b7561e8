"""Under `set -e`, a job appends to a log past the quota. Another session renames the log. The job makes a marker only once the site
has forgotten that rename. A command must fail, or the log have the line."""

import time

from rig import CLUSTER, at, check, mount, run, up, verdict

up("--retention", "2s", nodes=3)
with at() as session:
    session.put_many({"input": bytes((1 << 20) - 100), "log": b"first\n"})
run("plait", "admin", "quota", CLUSTER, "c", "--bytes", "1MiB", check=True)
time.sleep(3)
job = f"echo {'2' * 500} >> log; sleep 1; plait mv c/log c/log.1; sleep 45; touch done"
done = run("bash", "-ec", job, cwd=mount("c"))
time.sleep(1)
log, marker = at().get_many(["log.1", "done"])
check("the job", marker is None or b"222" in log, f"exit code {done.returncode}, marker {marker}, log {log}")
verdict("no marker without the data before it")
