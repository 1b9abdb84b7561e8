"""A batch of files, or a large one, is refused for the container's quota, and the program catches that. It
then appends a line, renames or deletes through fsspec. Renames and deletes always work, and a call that
raises QuotaError has changed nothing, so that it can be repeated. In the control all files fit."""

import os
import sys
import time

import fsspec
import plait
from rig import CLUSTER, attempt, check, run, up, verdict

CONTROL = "control" in sys.argv
up(nodes=3)
fs = fsspec.filesystem("plait")
fs.pipe({"c/log": b"", "c/old": b"x"})
run("plait", "admin", "quota", CLUSTER, "c", "--bytes", "10GiB" if CONTROL else "1MiB", check=True)
time.sleep(2)


def append():
    with fs.open("c/log", "ab") as file:
        file.write(b"line\n")


for name, call, state in [
    ("append", append, lambda: fs.cat("c/log")),
    (
        "rename",
        lambda: fs.mv(*(("c/old", "c/new") if fs.exists("c/old") else ("c/new", "c/old"))),
        lambda: fs.exists("c/new"),
    ),
    ("delete", lambda: fs.rm("c/junk"), lambda: fs.exists("c/junk")),
]:
    raised = took_effect = 0
    for k in range(12):
        attempt(lambda: fs.pipe("c/junk", b"x"))
        files = (
            {f"c/part{n}": os.urandom(100_000) for n in range(30)}
            if k % 4
            else {"c/large": os.urandom(10 << 20)}
        )
        attempt(lambda: fs.pipe(files))
        time.sleep(0.3)
        before = state()
        if isinstance(attempt(call), plait.QuotaError):
            raised, took_effect = raised + 1, took_effect + (state() != before)
    is_wrong = took_effect if name == "append" else raised
    check(
        f"the next {name}",
        not is_wrong,
        f"{raised} of 12 raised QuotaError, and {took_effect} of those took effect",
    )

verdict("no QuotaError for a call that worked")
