"""A transaction writes 300 files in mode "x", each below 30 new directories of its own. Nobody else writes, so it must save
them all. The control uses mode "w"."""

import sys
import warnings

import fsspec
from rig import attempt, check, up, verdict

COUNT, MODE = 300, "wb" if "control" in sys.argv else "xb"


def write_all():
    with fs.transaction:
        for number in range(COUNT):
            with fs.open(f"c/{number}/{'d/' * 29}f", MODE) as file:
                file.write(b"x")
    return len(fs.find("c"))


warnings.simplefilter("ignore")
up()
fs = fsspec.filesystem("plait")
saved = attempt(write_all)
check("files saved", saved == COUNT, repr(saved))
verdict("the transaction to save all its files")
