"""A job's `put_many` raises: its generator fails, or it times out while two nodes are paused. The job cleans
up in the same session with `delete("out", recursive=True)`, or takes a file's permissions away with
`set_attrs`, and that call succeeds. A write that raised may still take effect, but only before the session's
later writes. So afterwards no file may be left in the folder (and the file must be absent or have the new
mode), unless the later call failed too. With `control` the `put_many` does not fail."""

import os
import signal
import sys
import threading
import time

from rig import A, at, attempt, check, pid_of, refused, up, verdict

CONTROL = "control" in sys.argv
up(nodes=3)
with at() as s:
    s.put("other", b"x")


def files(folder, fault):
    for k in range(400):
        if k == 300 and fault == "pause" and not CONTROL:
            pids = [pid_of(node) for node in A[:2]]
            [os.kill(pid, signal.SIGSTOP) for pid in pids]
            threading.Timer(5, lambda: [os.kill(pid, signal.SIGCONT) for pid in pids]).start()
        yield f"{folder}/{k:03}", os.urandom(60_000)
    if fault == "generator" and not CONTROL:
        raise ValueError("a bad input record")


def trial(folder, fault, later):
    s = at(timeout=4)
    failure = attempt(lambda: s.put_many(files(folder, fault)))
    if later == "delete":
        outcome = attempt(lambda: s.delete(folder, recursive=True))
    else:
        outcome = attempt(lambda: s.set_attrs(f"{folder}/399", mode=0o600))
    attempt(s.close)
    with at() as fresh:
        left = {it.path: it.mode for it in fresh.list(folder, recursive=True)}
    mode = left.get(f"{folder}/399", 0o600)
    holds, got = (
        (not left, f"{len(left)} files left") if later == "delete" else (mode == 0o600, f"mode {mode:o}")
    )
    check(
        f"{fault}, {later}",
        refused(outcome) or holds,
        f"{type(failure).__name__}, then {outcome!r:.30}, {got}",
    )


for k in range(4):
    trial(f"a{k}", "generator", "delete")
    trial(f"b{k}", "generator", "set_attrs")
for k in range(3):
    trial(f"c{k}", "pause", "delete")
    time.sleep(2)

verdict("failed puts to take effect before the session's next write, or never")
