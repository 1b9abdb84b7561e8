"""A step runs tasks, and in a `finally` writes a report with a line for each. It asks each future for its
result, and catches the failure. The `with` block ends normally, so the report is whole. It must be saved,
or the program must learn that it was not. In the control the report asks `exception()`, which raises
nothing."""

import sys

from rig import at, attempt, check, run, up, verdict

PROGRAM = """
import sys, fsspec, plait
from concurrent.futures import ThreadPoolExecutor
way, control = sys.argv[1], sys.argv[2] == "True"
def opened():
    return fsspec.open(f"plait://c/{way}", "wb") if way == "fsspec" else plait.connect(None, "c").writer(way)
def step():
    futures = [ThreadPoolExecutor().submit(lambda k=k: 6 // k) for k in (1, 0, 2)]
    try:
        return [it.result() for it in futures]
    finally:
        with opened() as report:
            for it in futures:
                try:
                    line = "failed" if control and it.exception() else it.result()
                except ZeroDivisionError:
                    line = "failed"
                report.write(f"{line}\\n".encode())
try:
    step()
except ZeroDivisionError:
    print("a task failed; see the report")
"""
up()
for way in ("fsspec", "writer"):
    with at() as s:
        s.put(way, b"yesterday's report")
    done = run(sys.executable, "-c", PROGRAM, way, str("control" in sys.argv))
    run("plait", "token", "c")
    got = attempt(lambda: at(after=at().site_token()).get(way))
    check(
        way,
        got == b"6\nfailed\n3\n" or done.returncode,
        f"{got!r}, exit {done.returncode}, stderr {done.stderr!r}",
    )
verdict("a whole report to be saved")
