"""A program writes a NumPy array of times, or of records with a time, to a file, as it can to a local one. Control: integers."""

import sys

import fsspec
import numpy as np
from rig import check, up, verdict

up(nodes=3)
fs = fsspec.filesystem("plait")
data = np.ones(3, [("time", "i8" if "control" in sys.argv else "M8[s]"), ("value", "f4")])
for mode in "wb", "ab":
    try:
        with fs.open(f"c/{mode}", mode) as file:
            file.write(data)
        got = fs.cat(f"c/{mode}")
    except TypeError as error:
        got = error
    check(f"mode {mode}", got == data.tobytes(), repr(got))
verdict("the array's bytes")
