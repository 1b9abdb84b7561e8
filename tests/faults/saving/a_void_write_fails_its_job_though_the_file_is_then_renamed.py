"""Jobs at Arden have files open. During a partition Brisk starts them over, and after that each job writes,
which is void, and sets the mode, which is not. After the heal the files are renamed, by Brisk or by the job,
and only then do the jobs close. Each must fail, but for those that wrote and synced before Brisk did."""

import time

from jobs import Job
from rig import at, check, dev, mount, up, verdict

up("--rtt", "20", "--threads", "1", sites="arden,brisk")
arden, brisk = at(), at("brisk")
EARLY, LATE = ["early-theirs", "early-own"], ["late-theirs", "late-own"]
arden.put_many({name: b"x" for name in EARLY + LATE})
arden.flush()
jobs = {name: Job(name, "os.O_WRONLY") for name in EARLY + LATE}
brisk.wait_for(arden.token())
there = mount("c", site="brisk")
WRITE = "os.write(fd, b'result'); os.fchmod(fd, 0o600); os.fsync(fd)"
dev("partition", "arden", "brisk")
for name in EARLY:
    jobs[name].do(WRITE)
time.sleep(1.5)
for name in jobs:
    (there / name).write_text("another file")
time.sleep(1.5)
for name in LATE:
    jobs[name].do(WRITE)
dev("heal")
brisk.wait_for(arden.site_token())
for name, job in jobs.items():
    if name.endswith("theirs"):
        brisk.rename(name, f"{name}.done")
    job.wait_for(brisk.site_token())
    if name.endswith("own"):
        job.do("os.rename(path, path + '.done')")
    code = job.close()
    arden.wait_for(arden.site_token())
    check(f"{name}'s file (control)", (data := arden.get(f"{name}.done")) == b"another file", data)
    check(f"{name}'s exit code", (code != 0) == (name in LATE), code)
voided = sorted(it["path"] for it in arden.status()["voided"])
check("listed as void", voided == sorted(LATE), voided)
verdict("just the jobs with a void write to fail")
