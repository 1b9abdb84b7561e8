"""In a partition, Brisk saves a file with `>`. A job at Arden then empties it with `ftruncate`. After the heal, once
its site knows, it closes the file. The file must be empty, or the job must fail.
In the control it cuts the file to one byte."""

import sys

from jobs import Job
from rig import TMP, at, check, dev, mount, run, up, verdict

SIZE = int("control" in sys.argv)
up("--threads", "1", "--rtt", "40", sites="arden,brisk")
with at() as session:
    session.put("out", b"old\n")
    session.flush()
    at("brisk").wait_for(session.token())
brisk = mount("c", TMP / "b", "brisk")
dev("partition", "brisk")
(brisk / "out").write_text("brisk\n")
job = Job("out", "os.O_WRONLY")
job.do(f"os.ftruncate(fd, {SIZE})")
dev("heal")
job.wait_for(at("brisk").site_token())
code = job.close()
data = at().get("out")
check("the job", code != 0 or len(data) == SIZE, f"exit code {code}, and the file has {data}")
print(
    *(line for line in run("plait", "status").stdout.splitlines() if "void" in line.lower() or "out" in line),
    sep="\n",
)
verdict("a truncated file, or a failed job")
