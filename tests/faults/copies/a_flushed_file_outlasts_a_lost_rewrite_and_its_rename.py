# also: let-in
"""Arden flushes `run/result`. One step there replaces it (with `append`: appends to it), and the next renames `run` to the new name
`done`. Arden is lost before a slow link has carried the new bytes (with `full`: they do not fit at Brisk). The operator retires it, and declares
lost what the status lists. The flushed bytes must be readable at Brisk, under the old name or the new. Control: no rename."""

import os
import sys
import time

from rig import CLUSTER, at, attempt, check, dev, kill, now, pid_of, refused, run, up, verdict

LET_IN = ["--let-in"] if "let-in" in sys.argv else []

FULL = "full" in sys.argv
up(
    "--rtt",
    "20",
    "--threads",
    "1",
    *(["--retention", "2s"] if FULL else ["--mbit", "4"]),
    sites="arden,brisk",
)
if FULL:
    dev("down")
    for node in "brisk-0", "brisk-1":
        settings = CLUSTER / node / "node.toml"
        settings.write_text('space_limit = "48MiB"\n' + settings.read_text())
    dev("up")

old, new = os.urandom(100_000), os.urandom((80 if FULL else 16) << 20)
with at() as s:
    s.put("run/result", old)
    s.flush(30)
time.sleep(10 * FULL)
with at() as s:
    (s.append if "append" in sys.argv else s.put)("run/result", new)
if "control" not in sys.argv:
    with at() as s:
        s.rename("run", "done")
time.sleep(15 if FULL else 4)
[os.kill(pid_of(node), 9) for node in ("arden-0", "arden-1")]
kill("arden-0", "arden-1")
run("plait", "admin", "retire", "--yes", CLUSTER, "arden", check=True)


def read(seconds):
    began = now()
    while True:
        files = {it: attempt(lambda: at("brisk", timeout=5).get(it)) for it in ("run/result", "done/result")}
        if (ok := any(it in (old, new, old + new) for it in files.values())) or now() > began + seconds:
            return ok, {path: it if refused(it) else len(it) for path, it in files.items()}
        time.sleep(1)


time.sleep(8)
print("before the declaration:", read(10)[1])
for lane in {it["lane"] for it in at("brisk").status()["missing"]}:
    print(run("plait", "admin", "declare-lost", *LET_IN, "--yes", CLUSTER, lane).stdout.splitlines()[-2:])
time.sleep(4)
check("the flushed file at Brisk", *read(20))
verdict("the flushed file, or its successor")
