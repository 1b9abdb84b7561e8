"""Four jobs, two in each of two mounts at one healthy site, use the shell's usual idiom, `( flock 9; ... )
9>lock`. The lock file does not exist yet, the first jobs of the two mounts start together, and nobody removes
or renames it. No two jobs may be inside at once, and in each round one must get in. Control: the lock file
exists already."""

import subprocess
import sys
import threading

from rig import TMP, check, leave, mount, spawn, up, verdict

threading.Timer(200, leave, (2, "expected the experiment to end; got a call that hangs")).start()
CONTROL = "control" in sys.argv

up(nodes=3)
one, two = (mount("c", TMP / name) for name in "ab")
overlaps = unheld = 0
for k in range(20):
    if CONTROL:
        (one / f"lock{k}").touch()
    inside = TMP / f"inside{k}"
    script = f"( flock 9 || exit; if mkdir {inside}; then echo held; sleep 0.3; rmdir {inside}; else echo overlap; fi ) 9>lock{k}"
    jobs = [
        spawn(
            ["sh", "-c", f"sleep {delay}; {script}"],
            cwd=place,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
        )
        for delay in (0, 0.1)
        for place in (one, two)
    ]
    said = b"".join(job.communicate(timeout=60)[0] for job in jobs)
    overlaps += b"overlap" in said
    unheld += b"held" not in said
check("rounds with no holder", not unheld, f"{unheld} of 20")
check("rounds with two holders at once", not overlaps, f"{overlaps} of 20")
verdict("none")
