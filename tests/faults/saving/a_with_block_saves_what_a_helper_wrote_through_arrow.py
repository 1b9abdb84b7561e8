"""`with fs.open(...)` calls a helper that writes a whole table through Arrow's gzip or buffered stream,
and returns. Nothing fails, and the block ends well, so the file must be saved, as on a local disk, or the
block must raise. In the control the helper's lines stand in the block itself."""

import sys

from rig import at, check, run, up, verdict

up("--threads", "1")
JOB = """
import sys, fsspec, pyarrow as pa, pyarrow.csv as csv
fs, table, name = fsspec.filesystem("plait"), pa.table({"a": [1, 2]}), sys.argv[1]
options = {"compression": "gzip"} if name == "gzip" else {"buffer_size": 4096}

def dump(file):
    stream = pa.output_stream(file, **options)
    csv.write_csv(table, stream)

with fs.open(f"c/{name}", "wb") as file:
    if "control" in sys.argv:
        csv.write_csv(table, pa.output_stream(file, **options))
    else:
        dump(file)
fs.pipe(f"c/{name}.done", b"")
"""
for name in "gzip", "buffered":
    with at() as session:
        session.put(name, b"old")
    job = run(sys.executable, "-c", JOB, name, *sys.argv[1:])
    data, is_done = at().get(name), at().exists(f"{name}.done")
    check(
        name,
        data != b"old" or not is_done,
        f"{data[:9]}, marker {is_done}, exit {job.returncode} {job.stderr[-90:]}",
    )
verdict("a with block that ends well to save its file")
