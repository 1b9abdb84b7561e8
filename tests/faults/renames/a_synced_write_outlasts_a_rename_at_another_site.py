"""While two sites are cut off from each other, one renames a log. At the other, a job under `plait run`
appends a line to it, syncs and closes it, and exits 0. After the heal the acknowledged line must be in some
file. Control: no rename."""

import sys
import threading
import time

from rig import TMP, at, check, dev, leave, run, up, verdict

threading.Timer(200, leave, (2, "expected the experiment to end; got a call that hangs")).start()
CONTROL = "control" in sys.argv

up(sites="arden,brisk")
with at() as session:
    session.put("log", b"first\n")
    token = session.token()
far = at("brisk", after=token)
dev("partition", "arden")
if not CONTROL:
    far.rename("log", "log.1")
far.publish()
time.sleep(1)
(work := TMP / "work").mkdir()
job = run(
    "plait",
    "run",
    "--token-file",
    TMP / "token",
    "c",
    work,
    "--",
    "sh",
    "-ec",
    f"echo result >> {work}/log; sync {work}/log",
)
dev("heal")
if job.returncode == 0:
    far.wait_for((TMP / "token").read_text().strip(), timeout=60)
files = {stat.path: far.get(stat.path) for stat in far.list("", recursive=True) if not stat.is_dir}
check(
    "the files",
    job.returncode != 0 or any(b"result" in data for data in files.values()),
    f"{files}, exit code {job.returncode}",
)
verdict("the line in some file, or a failure")
