"""Nothing is placed. All three sites have long had a flushed file. Brisk and Corvel, which are nearer to each other than to Arden, start together with
empty disks. Every link is up. While they refill, a read there may wait or fail as unavailable. It must not say that the file does not exist.
In the control only Corvel gets empty disks."""

import os
import shutil
import time

from _placed import CONTROL, cli, said
from rig import CLUSTER, at, attempt, check, dev, kill, plait, start, threads, up, verdict

up("--rtt", "150,90,40", sites="arden,brisk,corvel", nodes=2)
with at("arden") as session:
    session.put_many((f"reads/{k}", os.urandom(1 << 20)) for k in range(60))
    session.put("manifest", b"60 files")
    session.flush(60)
    token = session.token()
for site in "brisk", "corvel":
    assert at(site, after=token).get("manifest") == b"60 files"
dev("up", "--mbit", "10")

wiped = ["corvel"] if CONTROL else ["brisk", "corvel"]
nodes, wrong = [f"{site}-{k}" for site in wiped for k in range(2)], []
for _ in range(3):
    kill(*nodes)
    for node in nodes:
        shutil.rmtree(CLUSTER / node / "data")
    threads(lambda k: start(nodes[k]), len(nodes))
    time.sleep(5)
    for site in wiped:
        got = attempt(lambda: at(site, timeout=3).get("manifest"))
        if got != b"60 files" and not isinstance(got, plait.UnavailableError):
            wrong.append(f"{got!r}, and {said(cli(site, 'health', '--timeout', '3'))}")
check("wrong answers", not wrong, f"{len(wrong)} of {3 * len(wiped)} {wrong[:1]}")
verdict("the file, or a site that does not serve yet")
