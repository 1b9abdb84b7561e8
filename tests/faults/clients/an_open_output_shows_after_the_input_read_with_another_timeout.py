"""A step opens its output through fsspec with `timeout=60` and `flush=True`. It then reads its input from the same container with
no options, and writes and closes the output. The flush must cover the input. The first site is lost just after the flush.
In the control the step reads the input before it opens the output."""

import os
import sys
import time

import fsspec
from rig import A, at, check, dev, kill, up, verdict

up("--mbit", "40", sites="arden,brisk", nodes=3)
far = at("brisk")


def read(name):
    with fsspec.open(f"plait://c/{name}", "rb") as file:
        return len(file.read())


for k in range(8):  # The two sessions may share a stream, and the output then queues behind the input.
    with at() as upstream:
        upstream.put(f"input-{k}", os.urandom(40_000_000))
    size = read(f"input-{k}") if "control" in sys.argv else None
    with fsspec.open(f"plait://c/output-{k}", "wb", timeout=60, flush=True) as output:
        output.write(b"the input has %d bytes" % (size or read(f"input-{k}")))
    time.sleep(0.5)
    if size or not far.exists(f"input-{k}"):
        break
dev("partition", "arden")
kill(*A)
time.sleep(1)
has_input, has_output = (it is not None for it in at("brisk").stat_many([f"input-{k}", f"output-{k}"]))
check("the flushed output at the other site (control)", has_output, has_output)
check("the input that its writer had read, at the same cut", has_input, "there" if has_input else "missing")
verdict("the input wherever the output shows")
