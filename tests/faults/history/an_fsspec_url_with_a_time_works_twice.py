"""`plait://CONTAINER@@TIME/PATH` must work more than once in a process. The control reads a snapshot instead."""

import datetime
import sys
import time

import fsspec
import pandas as pd
from rig import attempt, check, refused, run, up, verdict

control = "control" in sys.argv
up()
table = pd.DataFrame({"depth": [30, 31]})
table.to_csv("plait://c/run7/qc.csv", index=False)
table.to_parquet("plait://c/run7/qc.parquet")
run("plait", "snapshot", "create", "c", "then", check=True)
time.sleep(0.2)
then = datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
time.sleep(0.2)
run("plait", "rm", "-r", "c/run7", check=True)
past = "c@then" if control else f"c@@{then}"
got = run("plait", "cat", f"{past}/run7/qc.csv").stdout
check("the command reads it (control)", got == "depth\n30\n31\n", repr(got))

for name, read, file in [
    ("first", pd.read_csv, "csv"),
    ("second", pd.read_csv, "csv"),
    ("Parquet", pd.read_parquet, "parquet"),
]:
    got = attempt(lambda: read(f"plait://{past}/run7/qc.{file}"))
    check(
        f"the {name} read", not refused(got) and got.equals(table), repr(got) if refused(got) else "the table"
    )
got = attempt(lambda: fsspec.filesystem("plait").ls(f"{past}/run7", detail=False))
check("a listing", not refused(got) and len(got) == 2, repr(got))
verdict("every read of the earlier state to give it")
