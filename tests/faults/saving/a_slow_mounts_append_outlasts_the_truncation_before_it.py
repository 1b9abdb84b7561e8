# also: --no-close-to-open
"""Every answer to a mount is held back, so its idea of the site's clock is behind. Another mount empties a log with `O_TRUNC` and
closes it. The line that the slow mount appends and syncs after that must be kept."""

import os
import sys
import time

import routes
from rig import TMP, at, check, config, mount, spawn, up, verdict

routes.DELAY = 0.15
up()
with at() as session:
    session.put("log", b"")
other, place = mount("c", TMP / "other"), TMP / "slow"
place.mkdir()
options = ["--no-read-leases", *sys.argv[1:]]
spawn(["plait", "--config", config(routes.slow_client_file()), "mount", *options, "c", place])
while not os.path.ismount(place):
    time.sleep(0.05)
log, missing = os.open(place / "log", os.O_WRONLY | os.O_APPEND), 0
for k in range(5):
    os.write(log, b"old\n")
    os.fstat(log)
    (other / "log").write_bytes(b"")
    os.write(log, b"new\n")
    os.fsync(log)
    missing += (other / "log").read_bytes() != b"new\n"
os.close(log)
check("the synced line", not missing, f"missing {missing} times of 5")
verdict("the line each time")
