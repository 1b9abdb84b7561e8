"""Jobs write and sync a file each. Another writer reads it, and then deletes, replaces or empties it. The jobs
close after the retention window, when the index has forgotten their writes. Each must succeed."""

import time

from jobs import Job
from rig import at, check, mount, up, verdict

up("--threads", "1", "--retention", "2s")
session, there = at(), mount("c")
ENDS = {
    "deleted": session.delete,
    "replaced": lambda name: session.put(name, b"another file"),
    "emptied": lambda name: (there / name).write_bytes(b""),
}
jobs = {name: Job(name, "os.O_WRONLY | os.O_CREAT") for name in ENDS}
for name, job in jobs.items():
    job.do("os.write(fd, b'result'); os.fsync(fd)")
    session.wait_for(session.site_token())
    check(f"{name} (control)", (data := session.get(name)) == b"result", data)
    ENDS[name](name)
for _ in range(170):
    session.put("other", b"x")
    time.sleep(0.1)
for name, job in jobs.items():
    check(name, (code := job.close()) == 0, f"exit {code}")
verdict("jobs whose writes were all in their files to succeed")
