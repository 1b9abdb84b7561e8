"""fsspec's `cp` must date the copy as its local file system does, or `make` keeps a stale result.

The control replaces the input with `pipe`.
"""

import sys
import time

import fsspec
from rig import MNT, TMP, check, run, up, verdict

up()
MAKEFILE = b"calls.txt: panel.bed\n\tcat panel.bed > calls.txt\n"


def job(fs, top, make):
    fs.pipe({f"{top}/Makefile": MAKEFILE, f"{top}/panel.bed": b"panel 1", f"{top}/panel-2.bed": b"panel 2"})
    time.sleep(0.1)
    run(*make, check=True)
    time.sleep(0.1)
    if "control" in sys.argv:
        fs.pipe(f"{top}/panel.bed", fs.cat(f"{top}/panel-2.bed"))
    else:
        fs.cp(f"{top}/panel-2.bed", f"{top}/panel.bed")
    said = run(*make, check=True).stdout.strip()
    return fs.cat(f"{top}/calls.txt"), said


make = ["make", "--no-print-directory", "-C"]
got = job(fsspec.filesystem("file", auto_mkdir=True), f"{TMP}/local", [*make, TMP / "local"])
check("on a local disk (control)", got[0] == b"panel 2", got)
got = job(fsspec.filesystem("plait"), "c/run7", ["plait", "run", "c", MNT, "--", *make, MNT / "run7"])
check("in Plait", got[0] == b"panel 2", got)
verdict("make to build again from the new input")
