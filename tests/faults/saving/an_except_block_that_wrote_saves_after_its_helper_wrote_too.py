"""An `except` block writes a line, lets a helper list the failed futures, closes the file and raises. It has written,
so the file must be saved. In the control the helper asks for `exception()`, and not `result()`."""

import sys

from rig import at, attempt, check, run, up, verdict

up("--threads", "1")
JOB = """
import sys, fsspec
from concurrent.futures import ThreadPoolExecutor

def describe(file, future):
    if "control" in sys.argv:
        return file.write(type(future.exception()).__name__)
    try:
        future.result()
    except ValueError as error:
        file.write(type(error).__name__)

file = fsspec.filesystem("plait").open("c/log", "w")
file.write("started; ")
future = ThreadPoolExecutor().submit(int, "x")
try:
    future.result()
except ValueError:
    file.write("failed: ")
    describe(file, future)
    file.close()
    raise
"""
job = run(sys.executable, "-c", JOB, *sys.argv[1:])
data = attempt(lambda: at().get("log"))
check("the log", data == b"started; failed: ValueError", f"{data!r}, {job.stderr.splitlines()[-1]}")
verdict("the whole log")
