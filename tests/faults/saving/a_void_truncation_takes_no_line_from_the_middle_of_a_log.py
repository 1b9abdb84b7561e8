"""In a partition, one mount at Brisk runs `echo header > log`. A job in another mount there, which has the log open,
then appends and syncs three lines. Later Arden runs `truncate -s 0 log`. After the heal the log must be whole, or
lack only a beginning. The control leaves the truncation out."""

import os
import sys

from rig import TMP, at, check, dev, mount, run, sh, up, verdict

up("--threads", "1", "--rtt", "40", sites="arden,brisk")
with at() as session:
    session.put("log", b"old\n")
    session.flush()
    at("brisk").wait_for(session.token())
arden, job, other = mount("c", TMP / "a"), mount("c", TMP / "b", "brisk"), mount("c", TMP / "c", "brisk")
file = os.open(job / "log", os.O_WRONLY | os.O_APPEND)
dev("partition", "brisk")
sh(f"echo header > {other}/log", check=True)
for number in 1, 2, 3:
    os.write(file, b"line %d\n" % number)
    os.fsync(file)
os.close(file)
whole = b"header\nline 1\nline 2\nline 3\n"
check("the log before (control)", (data := (other / "log").read_bytes()) == whole, data)
if "control" not in sys.argv:
    run("truncate", "-s", "0", arden / "log", check=True)
dev("heal")
tokens = [at(site).site_token() for site in ("arden", "brisk")]
for site in "arden", "brisk":
    session = at(site)
    for token in tokens:
        session.wait_for(token)
    check(f"the log at {site}", whole.endswith(data := session.get("log")), data)
print(
    *(line for line in run("plait", "status").stdout.splitlines() if "void" in line.lower() or "log" in line),
    sep="\n",
)
verdict("the whole log, or an end of it")
