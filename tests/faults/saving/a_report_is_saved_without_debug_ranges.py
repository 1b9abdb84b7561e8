"""Python runs with `-X no_debug_ranges`, which leaves columns out of its code. An `except` block writes a whole report through a text
wrapper, closes it and raises again. The report must be saved, as it is without that option.
Control: without the option."""

import sys

from rig import at, check, run, up, verdict

CONTROL = "control" in sys.argv

JOB = """
import io, fsspec
def step():
    file = io.TextIOWrapper(fsspec.filesystem("plait").open("c/report", "wb"))
    try:
        raise KeyError
    except KeyError:
        file.write("failed")
        file.close()
        raise
try:
    step()
except KeyError:
    pass
"""
up()
with at() as session:
    session.put("report", b"old")
job = run(sys.executable, *([] if CONTROL else ["-X", "no_debug_ranges"]), "-c", JOB)
data = at().get("report")
check("the report", data == b"failed", f"{data}, exit {job.returncode}, said {job.stderr!r}")
verdict("the report")
