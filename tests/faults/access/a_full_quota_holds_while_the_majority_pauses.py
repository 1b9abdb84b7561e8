# also: long
"""A container is at its quota, and a session that has written to it is idle for 65 s. Two of the three
nodes pause for 1.7 s. The session's put meanwhile, through the third, must fail. Control: no pause. With
`long` they pause for 4 s."""

import os
import re
import signal
import sys
import threading
import time
from pathlib import Path

from rig import CLUSTER, at, check, config, pid_of, plait, refused, run, timed, up, verdict

up("--threads", "1", nodes=3)
with at() as session:
    session.put("f", bytes(100_000))
run("plait", "admin", "quota", CLUSTER, "c", "--bytes", "100000", check=True)
beside = Path(config()).with_name("beside.toml")
beside.write_text(re.sub(r'nodes = \[\s*("[^"]+")[^]]*]', r"nodes = [\1]", Path(config()).read_text()))
session = plait.connect(beside, "c")
session.delete_many(["none"])
time.sleep(65)
session.get("f")

if "control" not in sys.argv:
    for pid in map(pid_of, ("arden-1", "arden-2")):
        os.kill(pid, signal.SIGSTOP)
        threading.Timer(4 if "long" in sys.argv else 1.7, os.kill, (pid, signal.SIGCONT)).start()
time.sleep(0.2)
seconds, put = timed(lambda: session.put("g", bytes(90_000)))
time.sleep(2)
check(
    "a put past the quota",
    refused(put),
    f"{put!r} after {seconds:.1f} s; {run('plait', 'quota', 'c').stdout}",
)
verdict("a write past a quota to fail")
