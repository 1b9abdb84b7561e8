"""Moving a tree between containers, in the way that `plait mv` advises, must not lose a flushed file with one site.

The control adds `--flush` to the copy.
"""

import os
import sys
import time

from rig import at, attempt, check, dev, kill, run, up, verdict

up(sites="arden,brisk")
data = os.urandom(20 << 20)
with at() as s:
    s.put("run7/s1.bam", data)
    s.flush()
dev("up", "--mbit", "10")

advice = run("plait", "mv", "c/run7", "archive/run7")
print(advice.stderr.strip())
if advice.returncode:
    is_safe = (
        "control" in sys.argv
        or "then rm -r" not in advice.stderr
        or "flush" in advice.stderr
        or "token" in advice.stderr
    )
    run(
        "plait",
        "cp",
        "-r",
        *["--flush", "--timeout", "80"] * is_safe,
        "plait://c/run7",
        "plait://archive/run7",
        check=True,
    )
    run("plait", "rm", "-r", "c/run7", check=True)
time.sleep(3)
kill("arden-0", "arden-1")
time.sleep(3)
there = {name: attempt(lambda: at("brisk", name).get("run7/s1.bam") == data) for name in ("c", "archive")}
check("the flushed file at Brisk, once Arden is lost", True in there.values(), there)
verdict("the file in one of the two containers")
