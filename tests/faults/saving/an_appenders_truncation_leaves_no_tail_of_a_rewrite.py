# also: placer
"""In a partition, a job at Brisk opens a file with `O_TRUNC` and writes half of its output. An appender at Arden then
empties the file with `ftruncate` and adds a line, and Brisk writes the other half. After the heal the file must be
Arden's line, and Brisk's job must fail. With `placer` Arden writes at an offset."""

import os
import sys

from jobs import Job
from rig import TMP, at, attempt, check, dev, mount, refused, up, verdict

up("--threads", "1", "--rtt", "40", sites="arden,brisk")
with at() as session:
    session.put("out", b"old\n")
    session.flush()
    at("brisk").wait_for(session.token())
brisk = mount("c", TMP / "b", "brisk")
dev("partition", "brisk")
job = Job("out", "os.O_WRONLY" if "placer" in sys.argv else "os.O_WRONLY | os.O_APPEND")
saved = (brisk / "out").open("wb", buffering=0)
saved.write(b"the first half of the output, ")
job.do(
    "import time; time.sleep(0.2); os.ftruncate(fd, 0); os.write(fd, b'arden'); os.fsync(fd); time.sleep(0.2)"
)
saved.write(b"and the second")
dev("heal")
tokens = [at(site).site_token() for site in ("arden", "brisk")]
for token in tokens:
    job.wait_for(token)
    os.getxattr(brisk, f"user.plait.after.{token}")
job.do("os.write(fd, b' goes on')")
check("the later job", (code := job.close()) == 0, f"exit code {code}")
check("the earlier job", refused(outcome := attempt(saved.close)), repr(outcome))
check("the file", (data := at().get("out")) == b"arden goes on", data)
verdict("the later job's output, and an error for the earlier")
