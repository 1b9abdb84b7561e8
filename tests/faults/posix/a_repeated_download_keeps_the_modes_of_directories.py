"""A group shares directories of mode 2775. A user with umask 022 downloads them to a new place, presses
Ctrl-C, and repeats the command, as the manual advises. The directories must end up with their modes. The
control has no Ctrl-C."""

import os
import signal
import sys
import time

from rig import TMP, at, check, now, run, spawn, up, verdict

CONTROL = "control" in sys.argv
up()
os.umask(0o022)
with at() as s:
    for d in range(8):
        s.mkdir(f"t/d{d}", 0o2775)
        s.put(f"t/d{d}/large", os.urandom(24 << 20))
out = TMP / "out"
command = ["plait", "cp", "-r", "plait://c/t", out]
process, end = spawn(command, preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL)), now() + 30
while not (out / "d7").exists() and now() < end:
    time.sleep(0.001)
if not CONTROL:
    process.send_signal(signal.SIGINT)
process.wait(60)
run(*command, check=True)
modes = sorted({f"{path.stat().st_mode & 0o7777:o}" for path in out.iterdir()})
check("the modes", modes == ["2775"], modes)

verdict("2775")
