"""With `flush=True`, a call that is repeated after `FlushError` may succeed only once another site has its effect.

Arden is cut off, repeats each call, and is then lost. The control heals the link before the repeats.
"""

import sys
import time

import fsspec
import plait
from rig import A, at, attempt, check, dev, kill, now, refused, up, verdict

control = "control" in sys.argv
up(sites="arden,brisk")
with at() as s:
    s.put_many({"run/kept": b"", "run/a.withdrawn": b"a", "run/b.withdrawn": b"b"})
    s.flush()
fs = fsspec.filesystem("plait", flush=True, timeout=5)
dev("partition", "arden")
calls = {
    "rm of a pattern": (lambda: fs.rm("c/run/*.withdrawn"), lambda s: not s.exists("run/a.withdrawn")),
    "makedirs": (lambda: fs.makedirs("c/run/done", exist_ok=True), lambda s: s.exists("run/done")),
}
for call, _ in calls.values():
    first = attempt(call)
    assert isinstance(first, plait.FlushError), first
fs.session("c").publish()
if control:
    dev("heal")
    fs.session("c").flush()
repeats = {name: attempt(call) for name, (call, _) in calls.items()}
kill(*A[:2])
brisk, end = at("brisk"), now() + 5
for name, (_, shows) in calls.items():
    while not shows(brisk) and now() < end:
        time.sleep(0.1)
    told = f"the repeat gave {repeats[name]!r}, and Brisk {'has' if shows(brisk) else 'lacks'} its effect"
    check(name, refused(repeats[name]) or shows(brisk), told)
verdict("FlushError, or the change at Brisk")
