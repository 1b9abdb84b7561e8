"""A step fails, and its `finally` has DuckDB save what was computed so far as Parquet, through fsspec. DuckDB opens and closes
a file on whichever of its threads is free. Every copy must be saved. Control: the step does not fail."""

import contextlib
import sys

import duckdb
import fsspec
from rig import at, check, up, verdict

CONTROL = "control" in sys.argv

up()
db = duckdb.connect(config={"threads": 4})
db.register_filesystem(fsspec.filesystem("plait"))
db.execute("create table t as select range n, range % 4 part from range(1000000)")
errors = []


def build():
    for k in range(200):
        try:
            db.execute(f"copy t to 'plait://c/cache/{k}.parquet' (compression zstd)")
        except duckdb.Error as error:
            errors.append(str(error).splitlines()[-1])


with contextlib.suppress(KeyError):
    try:
        if not CONTROL:
            raise KeyError("sample")
    finally:
        build()
missing = 200 - len(list(at().list("cache")))
check(
    "whole files that were not saved",
    not errors and not missing,
    f"{missing} of 200, with {len(errors)} errors {errors[:1]}",
)
verdict("none")
