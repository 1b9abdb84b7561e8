# also: restart
"""A job renames empty logs, and its machine is cut off for longer than the retention window, with some of
those renames on its node's disk only. Meanwhile the logs get data through open files, and are deleted. The
node comes back, the renames are dropped, and all is well. Later, while another job appends to an unrelated
log, each node of the other site is paused for 2 s. One cut must still list the same files everywhere, all
of them must be readable, and flushes must work. With `restart`, 30,000 files are written through the first
node instead, and that is then restarted in the ordinary way. Control: no pause or restart."""

import os
import signal
import sys
import threading
import time

import plait
from rig import (
    B,
    at,
    attempt,
    dev,
    pid_of,
    start,
    up,
    verdict,
)
from rotating import cut_off_and_free, look, start_rotating

LOGS = 128
up("--retention", "1s", "--rtt", "10", "--node-links", sites="arden,brisk", nodes=3)
job, node, beside = start_rotating(LOGS)
cut_off_and_free(job, node, 40)
dev("heal")
time.sleep(3)


def append():
    session = at("brisk", "other") if "restart" in sys.argv else plait.connect(beside, "other")
    while True:
        attempt(lambda: session.append("log", b"line\n"))
        time.sleep(0.01)


look("once the node is back (control)", "arden")
threading.Thread(target=append, daemon=True).start()
if "restart" in sys.argv:
    with plait.connect(beside, "other") as session:
        for k in range(300):
            session.put_many((f"{k}/{n}", b"") for n in range(100))
            time.sleep(0.005)
    if "control" not in sys.argv:
        dev("stop", "arden-0")
        time.sleep(1)
        start("arden-0")
for name in [] if "restart" in sys.argv else B:
    if "control" not in sys.argv:
        os.kill(pid_of(name), signal.SIGSTOP)
    time.sleep(2)
    os.kill(pid_of(name), signal.SIGCONT)
    time.sleep(0.7)
time.sleep(2)
look("afterwards", "arden")
verdict("one listing, readable files, and flushes that work")
