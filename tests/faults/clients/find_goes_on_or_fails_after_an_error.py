"""An iterator of `find` that has raised must not then end as if it had given every file.

The site pauses for longer than the session's time-out, and the loop tries again. The control does that with `list`.
"""

import os
import signal
import sys

import plait
from rig import A, at, check, pid_of, up, verdict

control = "control" in sys.argv
FILES = 60_000
up()
with at() as s:
    s.put_many((f"d/{k:06}", b"") for k in range(FILES))
session = at(timeout=5)
files, found, errors = session.list("d") if control else session.find("d"), set(), []
found.add(next(files).path)


def signal_nodes(number):
    for node in A[:2]:
        os.kill(pid_of(node), number)


signal_nodes(signal.SIGSTOP)
try:
    while len(errors) < 3:
        try:
            found.update(file.path for file in files)
            break
        except plait.Error as error:
            errors.append(type(error).__name__)
            signal_nodes(signal.SIGCONT)
            assert at().exists("d")
finally:
    signal_nodes(signal.SIGCONT)
assert errors or len(found) == FILES
check("the loop", len(found) == FILES or len(errors) == 3, f"{len(found)} of {FILES} files after {errors}")
verdict("every file, or an error each time")
