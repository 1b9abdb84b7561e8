"""A job rotates a log. Its node stores the rename and cannot copy it for 11 s, and the job is stopped. Another program at the site appends a
line through an open file. If its `flush` and `close` succeed, the line must be in the log, under the old name or the new.
With `control`, the job and the copies go on before the append."""

import time

import fsspec
from rig import at, attempt, check, refused, up, verdict
from triggers import CONTROL, client_file, hold_up_rename

up("--node-links", nodes=3)
with at() as session:
    session.put("run/log", b"first\n")


def append():
    with fsspec.filesystem("plait", config=str(client_file("arden-1"))).open("c/run/log", "ab") as log:
        log.write(b"confirmed\n")
        log.flush()


go_on = hold_up_rename("run/log", "run/log.1")
time.sleep(11)
renamed = go_on() if CONTROL else None
appended = attempt(append)
renamed = renamed if CONTROL else go_on()
time.sleep(3)
files = {it.path: at().get(it.path) for it in at().list(recursive=True) if it.path != "other"}
is_there = any(b"confirmed" in files.get(path, b"") for path in ("run/log", "run/log.1"))
check(
    "the files",
    is_there or refused(appended),
    f"{files}; the append gave {appended or 'success'}, the rename {renamed or 'success'}",
)
verdict("a confirmed line in its log")
