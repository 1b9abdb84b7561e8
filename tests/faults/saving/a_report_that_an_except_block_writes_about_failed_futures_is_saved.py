"""One of a pool's jobs fails. The `except` block that catches this writes a report on all jobs in a `with`
block, which ends well. A helper describes each job by calling `result()` again and catching the error. The
report must be saved, or the block must raise, or the process must fail. In the control the helper calls
`exception()`."""

import sys

from rig import at, check, run, up, verdict

PROGRAM = """
import sys
from concurrent.futures import ThreadPoolExecutor
import fsspec, plait

def describe(future):
    if sys.argv[2] == "True":
        return "failed" if future.exception() else "ok"
    try:
        future.result()
        return "ok"
    except ValueError:
        return "failed"

with ThreadPoolExecutor() as pool:
    futures = [pool.submit(int, text) for text in ("1", "x")]
try:
    print([future.result() for future in futures])
except ValueError:
    way = sys.argv[1]
    with fsspec.open("plait://c/fsspec", "wb") if way == "fsspec" else plait.connect(None, "c").writer(way) as file:
        for future in futures:
            file.write(f"{describe(future)};".encode())
    print("wrote the report")
"""

up(nodes=3)
for way in "fsspec", "writer":
    with at() as session:
        session.put(way, b"old")
    done = run(sys.executable, "-c", PROGRAM, way, str("control" in sys.argv))
    session = at()
    session.wait_for(session.site_token())
    report = session.get(way)
    got = f"{report}, exit code {done.returncode}, output {done.stdout + done.stderr!r}"
    check(way, report == b"ok;failed;" or (report == b"old" and done.returncode != 0), got)
verdict("the report, or an error")
