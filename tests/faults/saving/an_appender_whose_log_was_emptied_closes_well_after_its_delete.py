"""A job at Arden appends to a log. During a partition Brisk empties it, as `: > log` does, and the job
appends and syncs a line, which the log then shows. Brisk later deletes the log. The job must succeed."""

import time

from jobs import Job
from rig import at, check, dev, mount, up, verdict

up("--rtt", "20", "--threads", "1", sites="arden,brisk")
arden, brisk = at(), at("brisk")
arden.put("log", b"old")
arden.flush()
job = Job("log", "os.O_WRONLY | os.O_APPEND")
brisk.wait_for(arden.token())
there = mount("c", site="brisk")
dev("partition", "arden", "brisk")
(there / "log").write_bytes(b"")
time.sleep(1.5)
job.do("os.write(fd, b'line'); os.fsync(fd)")
dev("heal")
brisk.wait_for(arden.site_token())
check("the log (control)", (data := brisk.get("log")) == b"line", data)
brisk.delete("log")
job.wait_for(brisk.token())
check("the exit code", (code := job.close()) == 0, code)
check("listed as void", not (voided := arden.status()["voided"]), voided)
verdict("a job whose appends were all in its log to succeed")
