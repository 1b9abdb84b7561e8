# timed
"""`plait mv` of a large directory gets Ctrl-C while it reads. An `fsync` below that directory must not wait for it."""

import os
import signal
import time
from pathlib import Path

from rig import at, attempt, check, mount, spawn, timed, up, verdict

up(nodes=3)
with at() as s:
    s.put_many((f"d/{k % 100}/{k}", b"") for k in range(60_000))
file = os.open(mount("c") / "d/0/0", os.O_WRONLY)
mover = spawn(["plait", "mv", "c/d", "c/e"], preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))
while not any("socket:" in str(attempt(it.readlink)) for it in Path(f"/proc/{mover.pid}/fd").iterdir()):
    assert mover.poll() is None, "mv ended"
    time.sleep(0.005)
time.sleep(0.2)
mover.send_signal(signal.SIGINT)
check("mv dies of the signal (control)", mover.wait(10) == -signal.SIGINT, mover.returncode)
seconds, outcome = timed(lambda: (os.write(file, b"x"), os.fsync(file)))
check("an fsync below", seconds < 5, f"{outcome} after {seconds:.1f} s")
verdict("an fsync that returns at once")
