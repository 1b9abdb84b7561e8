"""A job's `except` block calls a helper and raises again. The helper opens a report in a `with` block, writes a line
for each future, and ends well. The report must be saved. In the control it asks for `exception()`, and not `result()`."""

import sys

from rig import at, attempt, check, run, up, verdict

up("--threads", "1")
JOB = """
import sys, fsspec
from concurrent.futures import ThreadPoolExecutor

def write_report(futures):
    with fsspec.open(f"plait://c/{sys.argv[1]}", "w") as file:
        for future in futures:
            if "control" in sys.argv and future.exception():
                file.write("failed\\n")
                continue
            try:
                file.write(f"{future.result()}\\n")
            except ValueError:
                file.write("failed\\n")

with ThreadPoolExecutor() as pool:
    futures = [pool.submit(int, text) for text in ("1", "2", "x")]
try:
    results = [future.result() for future in futures]
except ValueError:
    write_report(futures)
    print("the helper has returned")
    END
"""
for end in "raise", "pass":
    job = run(sys.executable, "-c", JOB.replace("END", end), end, *sys.argv[1:])
    data = attempt(lambda: at().get(end))
    check(
        f"with `{end}`",
        data == b"1\n2\nfailed\n",
        f"{data!r}, exit {job.returncode}, {job.stdout!r}, {job.stderr.splitlines()[-1:]}",
    )
verdict("the whole report")
