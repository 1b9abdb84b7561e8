"""DuckDB exports a database through fsspec. It leaves `schema.sql` and `load.sql` to their finalisers, and the user has no file to
close. The export must be whole. Control: it exports through a mount."""

import sys

from rig import at, check, mount, run, up, verdict

CONTROL = "control" in sys.argv

JOB = """
import duckdb, fsspec, sys
db = duckdb.connect()
db.register_filesystem(fsspec.filesystem("plait"))
db.execute("create table reads as select range n from range(100)")
db.execute(f"export database '{sys.argv[1]}/dump'")
print("exported")
"""
up()
job = run(sys.executable, "-c", JOB, mount("c") if CONTROL else "plait://c")
files = sorted(stat.path for stat in at().list("dump"))
is_whole = {"dump/load.sql", "dump/schema.sql"} <= set(files)
check(
    "the export",
    is_whole and job.returncode == 0,
    f"{files}, said {job.stdout.strip()!r}, exit {job.returncode}",
)
verdict("the data and both scripts")
