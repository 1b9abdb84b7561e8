""" "Commands ... follow symbolic links, and never put a file in a directory's place or the reverse." `job | plait append -` runs
for long. Meanwhile its directory is moved to an archive, and a link is left in its place; likewise for a second job's log itself. A
second later each job prints a line. The links must still work. In the control the commands start after the moves."""

import subprocess
import sys
import time

from rig import at, attempt, check, spawn, up, verdict

CONTROL = "control" in sys.argv
up()
with at() as session:
    session.put_many({"run/result": b"42", "run/log": b"line 1\n", "job.log": b"line 1\n"})


def begin():
    return [
        spawn(["plait", "append", "-", path], stdin=subprocess.PIPE) for path in ("c/run/log", "c/job.log")
    ]


commands = [] if CONTROL else begin()
time.sleep(1)
with at() as session:
    for name in "run", "job.log":
        session.rename(name, f"archive/{name}")
        session.symlink(f"archive/{name}", name)
    assert session.get("run/result") == b"42"
time.sleep(1)
codes = [(command.communicate(b"line 2\n"), command.returncode)[1] for command in commands or begin()]
result, log = (attempt(lambda: at().get(path)) for path in ("run/result", "job.log"))
check("run/result", result == b"42", f"{result!r}, exit code {codes[0]}")
check("job.log", log in (b"line 1\n", b"line 1\nline 2\n"), f"{log!r}, exit code {codes[1]}")
print("conflicts:", [it.path for it in at().conflicts()])

verdict("both links to lead to their files")
