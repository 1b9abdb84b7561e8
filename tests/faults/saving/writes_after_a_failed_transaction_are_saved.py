"""With fsspec 2026.7.0, which Plait's package admits, a transaction's commit fails: another process has
created its "x" file first. The program catches that and goes on. Its later, ordinary writes must be saved or
raise. In the control nobody takes the name. The script installs that fsspec with pip into its own folder,
unless Plait no longer admits it."""

import importlib.metadata
import sys

from rig import TMP, at, attempt, check, refused, run, up, verdict

CONTROL = "control" in sys.argv
from packaging.requirements import Requirement

VERSION = "2026.7.0"
wanted = [it for it in map(Requirement, importlib.metadata.requires("plait")) if it.name == "fsspec"]
if not all(VERSION in it.specifier for it in wanted):
    check("fsspec", True, f"{VERSION} is not admitted")
    verdict("saved writes")
run(
    sys.executable,
    "-m",
    "pip",
    "install",
    "--no-deps",
    "--target",
    TMP / "site",
    f"fsspec=={VERSION}",
    check=True,
)
sys.path.insert(0, str(TMP / "site"))
import fsspec
import pandas

check("fsspec (control)", fsspec.__version__ == VERSION, fsspec.__version__)
up()
fs = fsspec.filesystem("plait")
try:
    with fs.transaction:
        with fs.open("c/claim", "xb") as file:
            file.write(b"mine")
        if not CONTROL:
            attempt(lambda: run("plait", "put", "-", "c/claim", input="theirs"))
except FileExistsError as error:
    print("the transaction failed:", error)

for name, write in {
    "pipe": lambda: fs.pipe("c/pipe", b"result"),
    "pandas": lambda: pandas.DataFrame({"a": [1]}).to_csv("plait://c/pandas"),
}.items():
    outcome = attempt(write)
    fs.session("c").publish()
    exists = at().exists(name)
    check(
        f"a later write by {name}",
        refused(outcome) or exists,
        f"it gave {outcome!r}, and the file {'exists' if exists else 'is missing'}",
    )

verdict("later writes saved or refused")
