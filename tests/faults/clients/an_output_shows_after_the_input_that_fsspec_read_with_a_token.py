"""A step reads its input with `storage_options={"after": token}`, as docs/fsspec.md shows, and writes its output to the same
container with `flush=True`. No site may show the output without the input, and the flush must cover the input. The first
site is lost just after the flush. In the control the read and the write have the same options."""

import os
import shutil
import sys
import time

import fsspec
from rig import CLUSTER, A, at, check, dev, kill, up, verdict

CONTROL = "control" in sys.argv
up("--mbit", "40", sites="arden,brisk", nodes=3)
far = at("brisk")
for k in range(4):  # The two sessions may share a stream, and the output then queues behind the input.
    with at() as upstream:
        upstream.put(f"input-{k}", os.urandom(30_000_000))
        token = upstream.token()
    both = {"after": token, "flush": True} if CONTROL else {}
    with fsspec.open(f"plait://c/input-{k}", "rb", **(both or {"after": token})) as file:
        size = len(file.read())
    with fsspec.open(f"plait://c/output-{k}", "wb", **(both or {"flush": True})) as file:
        file.write(b"the input has %d bytes" % size)
    time.sleep(0.5)
    if not far.exists(f"input-{k}"):
        break
dev("partition", "arden")
kill(*A)
for node in A:
    shutil.rmtree(CLUSTER / node / "data")
time.sleep(1)
has_input, has_output = (it is not None for it in at("brisk").stat_many([f"input-{k}", f"output-{k}"]))
check("the flushed output at the other site (control)", has_output, has_output)
check("the input that its writer had read, at the same cut", has_input, "there" if has_input else "missing")

verdict("the input wherever the output shows")
