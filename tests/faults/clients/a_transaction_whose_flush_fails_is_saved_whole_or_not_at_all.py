"""With `flush=True`, a transaction in a partition must not save only its first file.

The control has the same partition, and flushes after the transaction.
"""

import sys

import fsspec
from rig import at, attempt, check, dev, refused, up, verdict

control = "control" in sys.argv
NAMES = ["reads.bam", "reads.bam.bai", "summary"]
up(sites="arden,brisk")
with at() as s:
    s.put_many(dict.fromkeys(NAMES, b"old"))
    s.flush()
fs = fsspec.filesystem("plait", flush=not control, timeout=5)
dev("partition", "arden")


def save():
    with fs.transaction:
        for name in NAMES:
            fs.pipe_file(f"c/{name}", b"new")
    fs.session("c").flush(2)


outcome = attempt(save)
assert refused(outcome), outcome
dev("heal")
found = at("brisk", after=fs.session("c").token()).get_many(NAMES)
check(
    "the files", len(set(found)) == 1, f"{found}, and {len(at().lost())} in `plait lost`, after {outcome!r}"
)
verdict("all files new, or all old")
