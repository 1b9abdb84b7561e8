# needs root
# timed
"""A mount and its program run in a PID namespace whose `/proc` is the outer one's, as after `unshare --pid --fork`. There the program's
number belongs to a busy thread of something else. A write must not wait for that. Both namespaces are the case's own.
Control: the inner one has its own `/proc`."""

import sys
import threading

from rig import TMP, check, leave, run, up, verdict

threading.Timer(200, leave, (2, "expected the experiment to end; got a call that hangs")).start()
CONTROL = "control" in sys.argv

up()
(TMP / "busy.py").write_text("""
import hashlib, os, threading
os.nice(19)
for _ in range(80):
    threading.Thread(target=hashlib.pbkdf2_hmac, args=("sha1", b"", b"", 2**31 - 1)).start()
open("started", "w").close()
""")
(TMP / "job.py").write_text("""
import os, time
while not os.path.ismount("mnt"):
    time.sleep(0.1)
while os.getpid() < 50:  # The outer numbers from here to 80 are the busy threads'.
    if child := os.fork():
        os._exit(os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]))
log, began = os.open("mnt/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND), time.monotonic()
for _ in range(3):
    os.write(log, b"line")
print((time.monotonic() - began) / 3)
os.close(log)
""")
inner = f"plait mount c mnt & {sys.executable} job.py; fusermount3 -u mnt; wait"
outer = f"{sys.executable} busy.py & until [ -e started ]; do sleep 1; done; unshare -pf {'--mount-proc' * CONTROL} sh -c '{inner}'"
job = run("unshare", "-pf", "--mount-proc", "--kill-child", "sh", "-c", outer, cwd=TMP, check=True)
check("a write's time", float(job.stdout) < 1, f"{float(job.stdout):.2f} s")
verdict("under 1 s")
