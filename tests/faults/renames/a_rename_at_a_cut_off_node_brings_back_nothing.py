"""One node of three loses its links to the other two, and clients can still reach it. A job then moves each
`draft` to `final`, corrects `final` and publishes that. Ten seconds later other sessions, open since before,
try the same rename, as a retry would. `draft` is long gone, so each must fail, and `final` must keep the
corrected bytes. The control kills the node instead."""

import sys
import time

from rig import A, at, attempt, check, dev, kill, run, threads, up, verdict

up("--node-links", nodes=3)
undone = []
for round, node in enumerate(A):
    folders = [f"round{round}/job{k}" for k in range(48)]
    with at() as job:
        job.put_many((f"{it}/draft", b"draft") for it in folders)
    time.sleep(1)
    sessions = [at() for _ in folders]
    for session, folder in zip(sessions, folders):
        session.get(f"{folder}/draft")
    kill(node) if "control" in sys.argv else dev("partition", node)
    with at() as job:
        for folder in folders:
            job.rename(f"{folder}/draft", f"{folder}/final")
            job.put(f"{folder}/final", b"corrected")
    time.sleep(10)

    def retry(k):
        attempt(lambda: sessions[k].rename(f"{folders[k]}/draft", f"{folders[k]}/final"))
        attempt(sessions[k].close)

    threads(retry, len(folders))
    dev("heal")
    dev("up")
    run("plait", "health", "--strict", "--wait", "30s", check=True)
    undone += [got for got in at().get_many([f"{it}/final" for it in folders]) if got != b"corrected"]
    if undone:
        break
check(
    "corrected files that went back to the draft", not undone, f"{len(undone)} of {len(folders)} {undone[:1]}"
)

verdict("a rename of a file that was moved away ten seconds ago to fail")
