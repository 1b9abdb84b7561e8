"""One node of five has been dead for 45 s, and its data has been copied again. The operator then stops
another cleanly and starts it, as for a kernel update. Names, locks and `plait flush` must work afterwards,
with no further command. In the control nothing is restarted."""

import sys
import time

from rig import at, check, dev, kill, mount, run, start, up, verdict

up(sites="arden,brisk", nodes=5)
with at() as session:
    session.put("before", b"x")
    session.flush()
kill("arden-4")
time.sleep(45)
if "control" not in sys.argv:
    dev("stop", "arden-1")
    start("arden-1")
run("plait", "health", "--wait", "60s", check=True)
time.sleep(5)

root = mount("c")
steps = ["mkdir a b", "echo x > a/f", "flock a/f true", "mv a c", "rmdir b", "plait flush c"]
failed = [
    step
    for step in steps
    if run("timeout", "-s", "KILL", "15", "sh", "-c", f"cd {root} && {step}").returncode
]
check("steps that failed or took 15 s", not failed, failed)
verdict("every step to work")
