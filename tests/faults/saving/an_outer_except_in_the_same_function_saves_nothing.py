"""An inner `except` block writes a closing bracket and raises. An outer one in the same function only closes the file.
The old file must stay. In the control the inner block is a `finally`."""

import sys

from rig import at, check, run, up, verdict

up("--threads", "1")
JOB = """
import fsspec
file = fsspec.filesystem("plait").open("c/out.json", "w")
try:
    try:
        file.write("[1")
        raise RuntimeError("the input broke")
    INNER
except Exception:
    file.close()
    raise
"""
inner = 'finally: file.write("]")' if "control" in sys.argv else 'except RuntimeError: file.write("]"); raise'
with at() as session:
    session.put("out.json", b"[1,2,3]")
job = run(sys.executable, "-c", JOB.replace("INNER", inner))
assert "the input broke" in job.stderr, job.stderr
check("the file", (data := at().get("out.json")) == b"[1,2,3]", data)
verdict("the old file")
