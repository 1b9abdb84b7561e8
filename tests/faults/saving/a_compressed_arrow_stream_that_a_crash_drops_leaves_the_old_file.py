# also: pool
"""A job writes `calls.csv.gz` with pyarrow, which compresses by the name, and fails halfway, before it
reaches its `close`. The exception ends the process, or a thread pool's future holds it. The file was
dropped unclosed, so the old one must stay. But the future drops the stream with no exception in sight, and Arrow closes it:
the rows so far are saved, as docs/fsspec.md says. In the control the name has no `.gz`."""

import gzip
import sys

from rig import at, check, run, up, verdict

PROGRAM = """
import sys
from concurrent.futures import ThreadPoolExecutor
import fsspec, pyarrow as pa, pyarrow.csv, pyarrow.fs

arrow = pa.fs.PyFileSystem(pa.fs.FSSpecHandler(fsspec.filesystem("plait")))

def export():
    table = pa.table({"position": [1, 2]})
    stream = arrow.open_output_stream(sys.argv[2])
    writer = pa.csv.CSVWriter(stream, table.schema)
    writer.write(table)
    raise RuntimeError("the second half is bad")
    writer.close()
    stream.close()

def in_a_pool():
    with ThreadPoolExecutor() as pool:
        future = pool.submit(export)
    print("skipped:", future.exception())

export() if sys.argv[1] == "uncaught" else in_a_pool()
"""

up(nodes=3)
for way in ["pool" if "pool" in sys.argv else "uncaught"]:
    path = f"{way}/calls.csv" + ("" if "control" in sys.argv else ".gz")
    with at() as session:
        session.put(path, b"old")
    done = run(sys.executable, "-c", PROGRAM, way, f"c/{path}")
    check("the job failed halfway (control)", "second half" in done.stdout + done.stderr, done.returncode)
    now = at().get(path)
    is_saved = way == "pool" and path.endswith(".gz")
    check(
        way,
        gzip.decompress(now) == b'"position"\n1\n2\n' if is_saved else now == b"old",
        f"{len(now)} bytes that begin {now[:3]}, exit code {done.returncode}",
    )
verdict("the old file, or the rows that Arrow closed")
