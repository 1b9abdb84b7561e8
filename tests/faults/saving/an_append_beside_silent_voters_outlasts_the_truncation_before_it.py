"""A site's stamps are ahead of its clocks, which were fast once. A mount has a log open, and its two nodes are split off.
A mount in the majority empties the log. The line that the first mount appends after that must be kept, or its `fsync`
must fail."""

import os
import threading

from rig import TMP, at, attempt, check, dev, kill, mount, refused, start, up, verdict, wrong_clock
from triggers import client_file, until

NODES = [f"arden-{number}" for number in range(5)]
MOST, FEW = NODES[:3], NODES[3:]


def restart(**clock):
    kill(*NODES)
    start(*NODES, **clock)


up("--node-links", "--threads", "1", nodes=5)
restart(**wrong_clock("+10m"))
with at() as session:
    session.put("log", b"old\n")
restart()
few, most = (mount("c", TMP / it[0], client_file(it[0]).stem) for it in (FEW, MOST))
log = os.open(few / "log", os.O_WRONLY | os.O_APPEND)
os.write(log, b"old\n")
os.fsync(log)
assert (most / "log").read_bytes() == b"old\nold\n"
for node in MOST:
    for other in FEW:
        dev("partition", node, other)
for number in range(5):
    assert until(lambda: (most / str(number)).write_bytes(b"x"), 60)
(most / "log").write_bytes(b"")
healing = threading.Timer(8, dev, ["heal"])
healing.start()
outcome = attempt(lambda: (os.write(log, b"new\n"), os.fsync(log)))
healing.join()
with at() as session:
    session.wait_for(session.site_token(60), 60)
    left = session.get("log")
check("the synced line", refused(outcome) or left == b"new\n", f"{left} after {outcome}")
verdict("the line, or an error")
