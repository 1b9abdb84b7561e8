# also: control
"""DuckDB rewrites a partition through fsspec, and its query fails midway. DuckDB closes the file as if all were well, so
the rows so far replace the old file, as on a local disk, and history has that.
Control: it writes a single file, which DuckDB itself renames into place. The old file then stays."""

import sys

import duckdb
import fsspec
from rig import at, check, up, verdict

CONTROL = "control" in sys.argv

up()
db = duckdb.connect()
db.register_filesystem(fsspec.filesystem("plait"))
path = "calls.csv" if CONTROL else "calls/part=0/data_0.csv"
target = (
    "'plait://c/calls.csv'"
    if CONTROL
    else "'plait://c/calls' (format csv, partition_by part, overwrite_or_ignore)"
)
db.execute(f"copy (select 1 n, 0 part) to {target}")
old, saved = at().get(path), at().history(path)[-1]
try:
    db.execute(
        f"copy (select if(range < 3000000, range, error('bad row')) n, 0 part from range(4000000)) to {target}"
    )
    check("the query (control)", False, "it succeeded")
except duckdb.Error:
    db.close()
new = at().get(path)
check("the file", (new == old) == CONTROL, f"{len(new)} bytes, and it had {len(old)}")
with at().at(saved) as past:
    check("the earlier version", past.get(path) == old, past.get(path))
verdict("the old file, in place or in history")
