"""Dask writes a Parquet data set with a `_metadata` file, and reads it by a URL that ends in `/`, as it does on a local disk.
In the control the URL has no final slash."""

import sys

import dask.dataframe as dd
import pandas as pd
from rig import TMP, attempt, check, up, verdict

SLASH = "" if "control" in sys.argv else "/"
up()
for name, url in ("a local disk (control)", f"file://{TMP}/calls"), ("Plait", "plait://c/calls"):
    dd.from_pandas(pd.DataFrame({"v": range(30)}), 3).to_parquet(url + SLASH, write_metadata_file=True)
    rows = attempt(lambda: len(dd.read_parquet(url + SLASH).compute()))
    check(name, rows == 30, rows)

verdict("30 rows")
