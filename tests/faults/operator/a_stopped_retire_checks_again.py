# also: last
"""`plait admin retire corvel --yes` is stopped (Ctrl-Z, a frozen VM, a hung home directory) for 65 s while it saves
topology.toml, after a check. A job at Corvel then stores and publishes results.
The command goes on. It must refuse, or the files must survive. In the control it is stopped for 65 s before its check.
It saves twice, and with `last` it is stopped at the second time."""

import ctypes
import fcntl
import os
import signal
import subprocess
import sys
import time

from rig import CLUSTER, at, attempt, check, dev, refused, spawn, verdict

dev("up", "--sites", "arden,corvel", "--nodes", "2", "--rtt", "20", "--mbit", "4")
with at("corvel") as s:
    s.put("old", b"x")
    s.flush(30)
libc = ctypes.CDLL(None)
watch = libc.inotify_init()
libc.inotify_add_watch(watch, bytes(CLUSTER), 0x100)  # IN_CREATE
retire = spawn(
    ["sh", "-c", 'read _; exec plait admin retire --yes "$0" corvel', CLUSTER],
    stdin=subprocess.PIPE,
    stdout=subprocess.PIPE,
    stderr=subprocess.STDOUT,
    start_new_session=True,
)
saves = 0 if "control" in sys.argv else 2 if "last" in sys.argv else 1
# The kernel stops it at each new file. A signal from here could come after the save.
fcntl.fcntl(watch, fcntl.F_SETOWN, retire.pid)
fcntl.fcntl(watch, fcntl.F_SETSIG, signal.SIGSTOP)
fcntl.fcntl(watch, fcntl.F_SETFL, os.O_ASYNC)
retire.send_signal(signal.SIGSTOP)
retire.stdin.close()
while saves > 0:
    retire.send_signal(signal.SIGCONT)
    os.waitid(os.P_PID, retire.pid, os.WSTOPPED)
    saves -= os.read(watch, 4096).count(b".tmp")
os.close(watch)
time.sleep(65)
files = {f"results/{k}": os.urandom(1 << 16) for k in range(400)}
job = attempt(lambda: at("corvel", timeout=10))
if refused(job) or refused(attempt(lambda: (job.put_many(files), job.publish()))):
    check("the writes", "last" in sys.argv, "refused")
    files = {}
retire.send_signal(signal.SIGCONT)
code = retire.wait(60)
print("retire exits", code, retire.stdout.read())
if code:
    check("retire", True, "refused")
else:
    time.sleep(10)
    found = attempt(lambda: {it.path for it in at("arden").list("results")})
    gone = len(files) if refused(found) else len(set(files) - found)
    check("Corvel's published files that are gone", not gone, f"{gone} of {len(files)}")
verdict("`retire` without `--force` to refuse a site that answers and has unflushed data")
