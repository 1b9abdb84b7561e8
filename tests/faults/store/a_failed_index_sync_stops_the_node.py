# needs root
"""A node's disk fails (EIO) every sync of its index checkpoints for 30 s. A failed sync must stop the node
until an operator has checked the disk, or at the least make `plait health --strict` fail. In the control the
syncs of its stored cut fail. Needs strace."""

import os
import sys
import time

from rig import CLUSTER, TMP, A, at, check, now, pid_of, run, spawn, up, verdict

up(nodes=3)
data, session = CLUSTER / A[0] / "data", at()
paths = (
    list(data.glob("cut.*"))
    if "control" in sys.argv
    else [it / "checkpoint.new" for it in data.glob("index/*")]
)
fault = [
    "-e",
    "trace=fsync,fdatasync",
    "-e",
    "inject=fsync,fdatasync:error=EIO",
    *(f"-P{path}" for path in paths),
]
spawn(["strace", "-qf", "-o", TMP / "trace", *fault, "-p", str(pid_of(A[0]))])
began = now()
while now() < began + 30 and not (data / "BROKEN").exists():
    session.put("f", os.urandom(100))
    time.sleep(0.1)
time.sleep(2)
failed = (TMP / "trace").read_text().count("INJECTED")
check("syncs that failed (control)", failed, failed)
health = run("plait", "health", "--strict")
check("health --strict", health.returncode, health.stdout + health.stderr)

verdict("a failed sync to stop the node")
