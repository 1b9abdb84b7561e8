"""A mount that appends to a log is held up for 0.2 s while an acknowledgement is on its way to it. Another mount then
empties the log with `O_TRUNC` and closes it. The line that the first appends and syncs after that must be kept.
In the control the mount is not held up."""

import os
import signal
import sys
import time

from rig import TMP, A, at, check, config, mount, pid_of, spawn, up, verdict

up("--threads", "1")
at().put("log", b"")
other, place = mount("c", TMP / "other"), TMP / "appender"
place.mkdir()
appender = spawn(["plait", "--config", config(), "mount", "c", place])
while not os.path.ismount(place):
    time.sleep(0.05)
log, missing = os.open(place / "log", os.O_WRONLY | os.O_APPEND), 0
for _ in range(5):
    os.write(log, b"old\n")
    os.fsync(log)
    for node in A[:2]:
        os.kill(pid_of(node), signal.SIGSTOP)
    os.write(log, b"old\n")
    time.sleep(0.03)
    if "control" not in sys.argv:
        appender.send_signal(signal.SIGSTOP)
    for node in A[:2]:
        os.kill(pid_of(node), signal.SIGCONT)
    time.sleep(0.2)
    appender.send_signal(signal.SIGCONT)
    os.fsync(log)
    (other / "log").write_bytes(b"")
    os.write(log, b"new\n")
    os.fsync(log)
    missing += (other / "log").read_bytes() != b"new\n"
os.close(log)
check("the synced line", not missing, f"missing {missing} times of 5")
verdict("the line each time")
