# xfail
"""1,100 sessions at Arden write one small file each, and Brisk has them all. Someone uploads a large file to another container.
A step then reads the small files and writes a summary. Brisk must show the summary within seconds, since the step has
not read the upload. With `control`, the step reads only 1,000 of the files."""

import os
import time

from rig import at, check, now, threads, up, verdict
from triggers import CONTROL, until

up("--rtt", "40", "--mbit", "8", sites="arden,brisk", nodes=3)


def write(k):
    for n in range(k, 1100, 10):
        with at() as session:
            session.put(f"parts/{n}", b"x")


threads(write, 10)
reader = at("brisk")
assert until(lambda: len(list(reader.list("parts"))) == 1100, 20)
with at("arden", "other") as stranger:
    stranger.put("big", os.urandom(40 << 20))
with at() as step:
    assert all(step.get_many([f"parts/{n}" for n in range(1000 if CONTROL else 1100)]))
    time.sleep(0.2)
    step.put("summary", b"done")
began = now()
shown = until(lambda: reader.exists("summary"), 60)
check(
    "the summary at Brisk",
    shown and now() - began < 10,
    f"{'shows' if shown else 'missing'} after {now() - began:.1f} s",
)
verdict("a summary that shows within 10 s")
