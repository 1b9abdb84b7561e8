"""A Parquet data set has two partitions, of which one is a link to a directory elsewhere in the container. On a local
disk, through fsspec's local file system and through a mount, pandas and pyarrow read both. Through plait:// they
must read both too, or fail. Control: the second partition is a copy."""

import os
import shutil
import sys

import dask.dataframe as dd
import fsspec
import pandas as pd
import pyarrow.dataset as ds
from rig import TMP, at, attempt, check, refused, up, verdict

up(nodes=3)
top = TMP / "local"
for number, place in enumerate(["calls/chr=1", "earlier/chr=2"]):
    (top / place).mkdir(parents=True)
    pd.DataFrame({"x": [number]}).to_parquet(top / place / "0.parquet")
if "control" in sys.argv:
    shutil.copytree(top / "earlier/chr=2", top / "calls/chr=2")
else:
    os.symlink("../earlier/chr=2", top / "calls/chr=2")
with at() as session:
    session.upload(top, "run")

rows = len(pd.read_parquet(f"{top}/calls", filesystem=fsspec.filesystem("file")))
check("rows through fsspec's local file system (control)", rows == 2, rows)
for name, read in {
    "pandas": lambda: len(pd.read_parquet("plait://c/run/calls")),
    "pyarrow": lambda: ds.dataset("c/run/calls", filesystem=fsspec.filesystem("plait")).count_rows(),
    "Dask": lambda: len(dd.read_parquet("plait://c/run/calls")),
}.items():
    rows = attempt(read)
    check(f"rows that {name} reads", rows == 2 or refused(rows), rows)
verdict("both partitions, or an error")
