"""These must work as written: a `plait://` URL in pyarrow, the clean-up of finding.md, and the first user of s3.md.

It reads the manual in the `docs` folder above this file or the working directory, so a fix of the manual ends it too.
Without one, it goes by the text of 0.12.0. The control uses `fsspec+plait://`, `xargs -r` and `mkdir users`.
"""

import sys
from pathlib import Path

import pandas as pd
import pyarrow.dataset as ds
import pyarrow.parquet as pq
from rig import CLUSTER, TMP, attempt, check, run, sh, up, verdict

control = "control" in sys.argv
CLEAN_UP = "plait find halcyon --user kim --older '90days ago' -0 | xargs -0 -n1 plait rm"


def page(name, otherwise):
    found = [
        it for top in [Path.cwd(), *Path(__file__).resolve().parents] if (it := top / "docs" / name).exists()
    ]
    return found[0].read_text() if found else otherwise


up()
pd.DataFrame({"depth": [30, 31], "sample": ["a", "b"]}).to_parquet(
    "plait://halcyon/calls", partition_cols=["sample"]
)
text = page("fsspec.md", "works in pandas, pyarrow, Dask and zarr")
says_how = "works in pandas, pyarrow," not in text or "fsspec+plait" in text or "filesystem=" in text
url = ("fsspec+" if control or says_how else "") + "plait://halcyon/calls"
for name, read in [("pq.read_table", pq.read_table), ("ds.dataset", lambda url: ds.dataset(url).to_table())]:
    got = attempt(lambda: read(url).num_rows)
    check(f"{name}({url!r})", got == 2, repr(got))

for line in page("finding.md", CLEAN_UP).splitlines():
    if line.startswith("plait find") and "xargs" in line:
        got = sh(line.replace("xargs", "xargs -r") if control else line)
        check(
            "the clean-up, with nothing to clean",
            got.returncode == 0,
            f"exit {got.returncode} {got.stderr[:70]}",
        )

if control or "mkdir" in page("s3.md", ""):
    (TMP / "users").mkdir()
got = run(
    "plait",
    "credential",
    CLUSTER,
    "arden",
    "kim",
    "--write",
    "halcyon",
    "--output",
    "users/kim.toml",
    cwd=TMP,
)
check("an endpoint's first user", got.returncode == 0, f"exit {got.returncode} {got.stderr}")
verdict("all to work as the manual gives them")
