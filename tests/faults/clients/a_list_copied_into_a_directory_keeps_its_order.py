"""docs/fsspec.md: "A list is written in its order, so its last file can mark the others as done." That must hold when the
list's target is one directory. A reader polls for `_SUCCESS` and then looks for the parts. A `put` and a `copy` whose
second source is missing must leave no marker. The control gives a list of targets."""

import os
import sys
import threading

import fsspec
from rig import TMP, at, attempt, check, refused, up, verdict

CONTROL = "control" in sys.argv
NAMES = ["part-0", "part-1", "_SUCCESS"]
up()
fs, reader, seen = fsspec.filesystem("plait"), at(), []
fs.pipe("c/start", b"")
for name in NAMES:
    (TMP / name).write_bytes(b"" if name == "_SUCCESS" else os.urandom(30 << 20))


def into(folder):
    return [f"c/{folder}/{name}" for name in NAMES] if CONTROL else f"c/{folder}/"


def wait_for_marker():
    while not reader.exists("out/_SUCCESS"):
        pass
    seen.extend(it.path for it in reader.list("out"))


waiter = threading.Thread(target=wait_for_marker, daemon=True)
waiter.start()
fs.put([str(TMP / name) for name in NAMES], into("out"))
waiter.join()
check("what a reader found once the marker showed", len(seen) == 3, seen)

(TMP / "part-1").unlink()
fs.rm("c/out/part-1")
for verb, folder in ("put", TMP), ("copy", "c/out"):
    outcome = attempt(lambda: getattr(fs, verb)([f"{folder}/{name}" for name in NAMES], into(verb)))
    assert refused(outcome), outcome
    left = fs.find(f"c/{verb}")
    check(f"what a {verb} left that failed at part-1", f"c/{verb}/_SUCCESS" not in left, left)

verdict("no marker before the files that the list has before it")
