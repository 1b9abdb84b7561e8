"""A program opens 4,000 files in a mount and locks each, which is within the limit of 4,096. It writes
nothing, and is killed with SIGKILL on a healthy site. It must be gone within a minute. Locks may be refused.
With `control` it takes no locks."""

import subprocess
import sys
import time

from rig import at, check, mount, now, spawn, up, verdict

HOLDER = """
import contextlib, fcntl, os, resource, sys, time
resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
began = time.time()
for k in range(4000):
    file = os.open(f"{sys.argv[1]}/{k % 10}/{k}", os.O_RDWR)
    if sys.argv[2] == "lock" and time.time() < began + 100:
        with contextlib.suppress(OSError):
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
print("ready", flush=True)
time.sleep(200)
"""

up(nodes=3)
with at() as s:
    s.put_many((f"{k % 10}/{k}", b"") for k in range(4000))
place = mount("c")
holder = spawn(
    [sys.executable, "-c", HOLDER, place, "open" if "control" in sys.argv else "lock"], stdout=subprocess.PIPE
)
check("the program is ready (control)", holder.stdout.readline() == b"ready\n", "ready")
holder.kill()
began = now()
while holder.poll() is None and now() < began + 60:
    time.sleep(0.2)
check(
    "the killed program ends",
    holder.poll() is not None,
    f"{'gone' if holder.poll() else 'still there'} after {now() - began:.0f} s",
)
verdict("a killed program ends within a minute")
