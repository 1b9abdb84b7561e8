"""`plait tail -f FILE | grep -m1 DONE` must end once grep has, as it does with `tail -f` on a local disk.

The control writes once more afterwards, so that the commands have something to print.
"""

import contextlib
import subprocess
import sys

from rig import at, check, run, spawn, up, verdict

up()
s = at()
s.put("run7/job.log", b"started\nDONE\n")
s.publish()
for command, wanted in [(["tail", "-f", "c/run7/job.log"], "DONE"), (["watch", "c/run7"], "job.log")]:
    follower = spawn(["plait", *command], stdout=subprocess.PIPE)
    grep = run("grep", "-m1", wanted, stdin=follower.stdout, timeout=30)
    follower.stdout.close()
    check("grep has found its line and ended (control)", grep.returncode == 0, grep.stdout)
    if "control" in sys.argv:
        s.append("run7/job.log", b"more\n")
    with contextlib.suppress(subprocess.TimeoutExpired):
        follower.wait(10)
    code = follower.poll()
    check(
        f"plait {command[0]}", code is not None, "still runs after 10 s" if code is None else f"exit {code}"
    )
verdict("both commands to end when their reader has gone")
