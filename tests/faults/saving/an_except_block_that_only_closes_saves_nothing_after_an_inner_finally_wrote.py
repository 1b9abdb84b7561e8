"""A helper writes a JSON array, and ends it in a `finally`. It fails halfway. Its caller's `except` block writes
nothing: it closes the file and raises. The old file must stay. In the control the helper's `finally` writes nothing."""

import sys

from rig import at, check, run, up, verdict

up("--threads", "1")
JOB = """
import sys, fsspec
def rows():
    yield "1"
    raise RuntimeError("the input broke")

def dump(file):
    file.write("[")
    try:
        for row in rows():
            file.write(row)
    finally:
        if "control" not in sys.argv:
            file.write("]")

file = fsspec.filesystem("plait").open("c/out.json", "w")
try:
    dump(file)
except Exception:
    file.close()
    raise
file.close()
"""
with at() as session:
    session.put("out.json", b"[1,2,3]")
job = run(sys.executable, "-c", JOB, *sys.argv[1:])
assert "the input broke" in job.stderr, job.stderr
data = at().get("out.json")
check("the file", data == b"[1,2,3]", data)
verdict("the old file")
