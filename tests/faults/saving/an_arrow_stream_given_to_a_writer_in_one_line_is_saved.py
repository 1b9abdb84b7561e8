"""`pq.write_table(table, system.open_output_stream(path, buffer_size=...))` writes a whole file, which a
local disk and the last release save. In the control the stream has a `with` of its own."""

import sys

from rig import at, check, run, up, verdict

up("--threads", "1")
JOB = """
import sys, fsspec, pyarrow as pa, pyarrow.parquet as pq
fs, table, name = fsspec.filesystem("plait"), pa.table({"a": [1, 2]}), sys.argv[1]
system = pa.fs.PyFileSystem(pa.fs.FSSpecHandler(fs))
if "control" in sys.argv:
    with system.open_output_stream(f"c/{name}", buffer_size=1 << 20) as stream:
        pq.write_table(table, stream)
elif name == "bare":
    pq.write_table(table, system.open_output_stream("c/bare", buffer_size=1 << 20))
else:
    with fs.open("c/held", "wb") as file:
        pq.write_table(table, pa.output_stream(file, buffer_size=1 << 20))
"""
for name in "bare", "held":
    with at() as session:
        session.put(name, b"old")
    job = run(sys.executable, "-c", JOB, name, *sys.argv[1:])
    data = at().get(name)
    # P18 allows the loss of a stream that nothing closes, if the process fails.
    is_allowed = name == "bare" and job.returncode != 0
    check(name, data.endswith(b"PAR1") or is_allowed, f"{data[:4]}, exit {job.returncode}")
verdict("a whole Parquet file")
