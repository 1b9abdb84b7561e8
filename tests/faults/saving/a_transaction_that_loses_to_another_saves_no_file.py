"""A transaction that raises because one of its files cannot be saved must save none.

The rival's write has returned before the transaction begins to commit, so there is no race. The control has no rival.
"""

import sys
import warnings

import fsspec
from rig import at, attempt, check, config, refused, run, up, verdict

warnings.simplefilter("ignore")
control = "control" in sys.argv
up()
fs = fsspec.filesystem("plait", config=config())
RIVAL = """
import fsspec, sys
fs, (top, mode) = fsspec.filesystem("plait"), sys.argv[1:]
with fs.transaction:
    with fs.open(f"{top}/table", "wb") as file:
        file.write(b"rival")
    with fs.open(f"{top}/manifest", mode) as file:
        file.write(b"rival")
"""


def publish(top, mode):
    with fs.transaction:
        with fs.open(f"{top}/table", "wb") as file:
            file.write(b"first")
        with fs.open(f"{top}/manifest", mode) as file:
            file.write(b"first")
        if not control:
            run(sys.executable, "-c", RIVAL, top, mode, check=True)


for top, mode in (("c/made", "xb"), ("c/updated", "r+b")):
    fs.pipe({f"{top}/{name}": b"older" for name in ["table"] + ["manifest"] * (mode == "r+b")})
    got = attempt(lambda: publish(top, mode))
    seen = {name: at().get(f"{top[2:]}/{name}") for name in ("table", "manifest")}
    wanted = b"rival" if refused(got) else b"first"
    check(f"a manifest in mode {mode}", set(seen.values()) == {wanted}, f"{got!r}, and then {seen}")
print("lost:", [it.path for it in at().lost()])
verdict("both files of one transaction")
