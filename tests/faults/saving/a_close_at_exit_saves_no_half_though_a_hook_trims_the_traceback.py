"""A program crashes halfway through a file that `atexit` closes. Its `sys.excepthook` leaves the outermost frame out of the
traceback. The old file must stay. In the control there is no hook."""

import sys

from rig import at, check, run, up, verdict

JOB = """
import atexit, sys, fsspec
def hook(kind, error, trace):
    sys.__excepthook__(kind, error.with_traceback(trace.tb_next), trace.tb_next)
def main():
    file = fsspec.filesystem("plait").open("c/f", "wb")
    atexit.register(file.close)
    file.write(b"half")
    raise RuntimeError("the input broke")
if "control" not in sys.argv:
    sys.excepthook = hook
main()
"""
up()
with at() as session:
    session.put("f", b"old")
job = run(sys.executable, "-c", JOB, *sys.argv[1:])
assert "the input broke" in job.stderr, job.stderr
check("the file", (data := at().get("f")) == b"old", data)
verdict("the old file")
