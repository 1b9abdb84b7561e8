"""In a partition, Brisk saves a file with `>`. A job at Arden then empties it with `ftruncate` and sets its mode. After the
heal someone renames the file, and then the job closes it. The file must be empty, or the job must fail.
In the control nobody renames it. With `one` the job cuts it to one byte."""

import sys

from jobs import Job
from rig import TMP, at, check, dev, mount, up, verdict

up("--threads", "1", "--rtt", "40", sites="arden,brisk")
with at() as session:
    session.put("out", b"old\n")
    session.flush()
    at("brisk").wait_for(session.token())
brisk = mount("c", TMP / "b", "brisk")
dev("partition", "brisk")
(brisk / "out").write_text("brisk\n")
job, size = Job("out", "os.O_WRONLY"), int("one" in sys.argv)
job.do(f"os.ftruncate(fd, {size}); os.fchmod(fd, 0o640)")
dev("heal")
name = "out" if "control" in sys.argv else "moved"
with at() as session:
    for site in "arden", "brisk":
        session.wait_for(at(site).site_token())
    if name != "out":
        session.rename("out", name)
    job.wait_for(session.token())
code, data = job.close(), at().get(name)
check("the job", code != 0 or len(data) == size, f"exit code {code}, and the file has {data}")
verdict("a truncated file, or a failed job")
