"""A job at Arden opens a lock file with `O_TRUNC`, locks it, calls `ftruncate(0)` and closes it. Just before that truncation, Brisk
opens it with `O_TRUNC` too. Nobody writes a byte, so the job must not fail. In the control Brisk opens it a second later."""

import sys
import time

from jobs import Job
from rig import TMP, at, check, mount, up, verdict

up("--threads", "1", "--rtt", "150", sites="arden,brisk")
with at() as session:
    session.put("lock", b"")
    at("brisk").wait_for(session.token())
brisk = mount("c", TMP / "b", "brisk")
job = Job("lock", "os.O_RDWR | os.O_TRUNC")
job.do("fcntl.flock(fd, fcntl.LOCK_EX)")
steps = [lambda: (brisk / "lock").write_bytes(b""), lambda: job.do("os.ftruncate(fd, 0)")]
for step in steps[::-1] if "control" in sys.argv else steps:
    step()
    time.sleep(1 if "control" in sys.argv else 0.02)
job.wait_for(at("brisk").site_token())
check("the job", (code := job.close()) == 0, f"exit code {code}, and the file has {at().get('lock')}")
verdict("success")
