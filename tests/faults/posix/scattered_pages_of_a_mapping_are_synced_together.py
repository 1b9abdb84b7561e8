# timed
"""A program sets one column of a `numpy.memmap`, which has closed its first descriptor, and flushes it.
That must cost about what it does with the descriptor still open. Control: it is left open both times."""

import sys

import numpy as np
from rig import check_ratio, mount, now, up, verdict

up(nodes=3)
top = mount("c")


def flush(name, closes):
    with open(top / name, "w+b") as file:
        matrix = np.memmap(file, "f8", "w+", shape=(4000, 1024))
        if closes:
            file.close()
        matrix[:, 3] = 1.5
        began = now()
        matrix.flush()
        return now() - began


base = min(flush(f"open{k}", False) for k in range(3))
check_ratio("the flush", min(flush(f"closed{k}", "control" not in sys.argv) for k in range(3)), base, "s")
verdict("a flush that syncs once")
