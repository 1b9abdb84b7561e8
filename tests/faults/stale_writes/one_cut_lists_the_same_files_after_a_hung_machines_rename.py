"""A job renames empty logs, and its machine (the job and its node) hangs for longer than the retention
window, with some of those renames on their way. Meanwhile the logs get data through open files, and are
then deleted, and other files are rewritten. When the node goes on, the renames, which were never
acknowledged, may show or not. Either way one cut must list the same files for every reader. Control: the
node goes on right after the deletes."""

import os
import signal
import sys
import time

import fsspec
from rig import at, check, config, threads, up, verdict
from rotating import start_rotating

LOGS = 64
up("--retention", "1s", "--rtt", "10", sites="arden,brisk", nodes=3)
job, node, _ = start_rotating(LOGS)
# The job's next requests, some of which are renames, are in the node's sockets when both hang.
for pid, number in (
    (job.pid, signal.SIGSTOP),
    (node, signal.SIGSTOP),
    (job.pid, signal.SIGCONT),
    (job.pid, signal.SIGSTOP),
):
    os.kill(pid, number)
    time.sleep(0.05)
try:
    session = at(timeout=20)
    session.site_token()
    logs = [it.path for it in session.list("logs")]
    files = fsspec.filesystem("plait", config=config())

    def write(k):
        with files.open(f"c/{logs[k]}", "ab") as file:
            file.write(b"line\n")

    threads(write, len(logs))
    session.flush_site()
    session.delete_many(logs)
    # Enough dead records for the replicas to prune.
    for _ in range(4):
        session.put_many((f"other/{k}", b"") for k in range(3000))
    time.sleep(0 if "control" in sys.argv else 9)
finally:
    job.kill()
    os.kill(node, signal.SIGCONT)
time.sleep(3)
view = at("brisk", after=at().site_token()).view()
seen = {}
for site in ["arden"] * 6 + ["brisk"] * 3:
    paths = tuple(it.path for it in at(site).view(view.cut).list("", recursive=True))
    seen.setdefault(paths, []).append(site)
check(
    "listings of one cut", len(seen) == 1, [f"{len(paths)} files at {sites}" for paths, sites in seen.items()]
)
verdict("one listing")
