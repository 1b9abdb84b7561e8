"""In a mount, a step stages one file of a Parquet data set by an absolute link, `ln -s $PWD/raw/a.parquet
calls/`. Through the mount pandas reads all rows. By `plait://`, which cannot follow that link, it must
read them all too, or raise. In the control the link is relative."""

import sys
import time

import pandas as pd
from rig import attempt, check, mount, refused, up, verdict

up()
top = mount("c")
for name in "raw/a.parquet", "calls/b.parquet":
    (top / name).parent.mkdir()
    pd.DataFrame({"v": range(10)}).to_parquet(top / name)
(top / "calls/a.parquet").symlink_to("../raw/a.parquet" if "control" in sys.argv else top / "raw/a.parquet")
time.sleep(1)

check("the mount (control)", (rows := len(pd.read_parquet(top / "calls"))) == 20, f"{rows} rows")
rows = attempt(lambda: len(pd.read_parquet("plait://c/calls")))
check("plait://", refused(rows) or rows == 20, repr(rows) if refused(rows) else f"{rows} rows")

verdict("20 rows, or an error")
