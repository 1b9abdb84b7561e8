# heavy
# timed
"""Two sites write steadily, 4 KiB at a time. One node of the third site crashes three times a second for 10
s, and is started again at once. Its two neighbours are sound, so the site must show each remote write
within 5 s. Each node has its turn, since which lanes it keeps is chance. In the control the node stays dead
for those 10 s."""

import os
import signal
import sys
import threading
import time

from rig import A, at, check, forks, kill, now, pid_of, run, start, timed, up, verdict

SECONDS, LIMIT, EACH_SITE = 10, 5, 8
waits = []


def write(site, k):
    session = at(site)
    while True:
        session.put(f"{site}/{k}", os.urandom(4096))
        time.sleep(0.01)


def probe(site, k):
    writer, reader = at(site), at()
    while True:
        writer.put(f"{site}/probe-{k}", b"x")
        waits.append(timed(lambda: reader.wait_for(writer.token(), timeout=60))[0])
        time.sleep(0.05)


def healthy():
    run("plait", "health", "--strict", "--wait", "60s", check=True)


up(sites="arden,brisk,corvel", nodes=3)
healthy()
sources = [(site, k) for site in ("brisk", "corvel") for k in range(EACH_SITE)]
for source in sources:
    forks.Process(target=write, args=source, daemon=True).start()
for source in sources:
    threading.Thread(target=probe, args=source, daemon=True).start()
time.sleep(3)
check("the longest wait before the fault (control)", max(waits) < LIMIT, f"{max(waits):.1f} s")

for node in A:
    waits.clear()
    until = now() + SECONDS
    while now() < until:
        os.kill(pid_of(node), signal.SIGKILL)
        kill(node)
        time.sleep(SECONDS if "control" in sys.argv else 0)
        start(node)
        time.sleep(0.3)
    healthy()
    time.sleep(4)
    check(f"the longest wait for a remote write in {node}'s turn", max(waits) < LIMIT, f"{max(waits):.1f} s")

verdict(f"remote writes to show within {LIMIT} s while one node of three fails")
