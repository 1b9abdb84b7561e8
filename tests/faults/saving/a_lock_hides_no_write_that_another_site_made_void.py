"""Jobs at Arden open a file each with O_TRUNC, and lock it. During a partition Brisk starts the files over.
One job has written before that, and must succeed. The other writes after it, which is void, and must fail."""

import time

from jobs import Job
from rig import at, check, dev, mount, up, verdict

up("--rtt", "20", "--threads", "1", sites="arden,brisk")
arden, brisk = at(), at("brisk")
arden.put_many({"early": b"x", "late": b"x"})
arden.flush()
jobs = {name: Job(name, "os.O_WRONLY | os.O_TRUNC") for name in ("early", "late")}
for job in jobs.values():
    job.do("fcntl.flock(fd, fcntl.LOCK_EX); os.fsync(fd)")
brisk.wait_for(arden.site_token())
there = mount("c", site="brisk")
WRITE = "os.write(fd, b'result'); os.fsync(fd)"
dev("partition", "arden", "brisk")
jobs["early"].do(WRITE)
time.sleep(1.5)
for name in jobs:
    (there / name).write_text("another file")
time.sleep(1.5)
jobs["late"].do(WRITE)
dev("heal")
for name, job in jobs.items():
    job.wait_for(brisk.site_token())
    code = job.close()
    arden.wait_for(arden.site_token())
    check(f"{name}'s file (control)", (data := arden.get(name)) == b"another file", data)
    check(f"{name}'s exit code", (code != 0) == (name == "late"), code)
verdict("just the job with a void write to fail")
