"""A follower has had all of a log so far. A writer appends a line and then rotates the log with a rename.
An idle `plait tail -f` meets that 40 times. Python's `follow` meets it once, while its consumer works on a
chunk for a second. GNU `tail -F` on a local disk prints every line, and so must these, unless they fail.
In the control the rename waits until the follower has the line."""

import os
import subprocess
import sys
import time

from rig import TMP, at, attempt, check, refused, spawn, up, verdict

CONTROL = "control" in sys.argv
up()
s = at()


def append_locally(path, line):
    with open(path, "ab") as file:
        file.write(line)


for name, command, log, append, rename in [
    ("a local disk (control)", ["tail", "-F", "-n+1", TMP / "log"], TMP / "log", append_locally, os.rename),
    ("tail -f", ["plait", "tail", "-f", "c/log"], "log", s.append, s.rename),
]:
    out, lines = TMP / "out", []

    def say(line, wait):
        append(log, line + b"\n")
        lines.append(line)
        deadline = time.monotonic() + 10
        while wait and follower.poll() is None and line not in out.read_bytes().split():
            assert time.monotonic() < deadline, f"{line} was not printed"
            time.sleep(0.02)

    say(b"start", False)
    with out.open("wb") as sink:
        follower = spawn(command, stdout=sink, stderr=subprocess.DEVNULL)
    for k in range(40):
        say(b"first-%d" % k, True)
        say(b"last-%d" % k, CONTROL)
        rename(log, f"{log}.{k}")
    say(b"end", True)
    has_failed = follower.poll()
    follower.kill()
    printed = out.read_bytes().split()
    missed = [line for line in lines if line not in printed]
    check(name, not missed or has_failed, f"{len(missed)} of {len(lines)} lines were never printed")

s.append("events", b"1\n")
chunks = at().follow("events", timeout=2)
given = next(chunks)
s.append("events", b"2\n")
s.publish()
given += next(chunks) if CONTROL else b""
time.sleep(1)
s.rename("events", "events.1")
s.append("events", b"3\n")
s.publish()
rest = attempt(lambda: b"".join(chunks))
check("follow", refused(rest) or given + rest == b"1\n2\n3\n", f"{given!r}, then {rest!r}")

verdict("each append once")
