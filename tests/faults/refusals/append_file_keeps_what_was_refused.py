"""A job appends lines to a log through fsspec. The site is full for a while, so one `flush` fails with "no
space". The job waits for room and flushes again, as it would on a local disk. That and `close` may fail too,
but if both succeed, the log must have every line. With `control`, the site does not fill up."""

import os
import sys
import time

import fsspec
from rig import at, attempt, check, now, refused, up, verdict

up("--space-limit", "48MiB", "--retention", "1s")
other = at()
log = fsspec.filesystem("plait").open("c/log", "ab")
log.write(b"one\n")
log.flush()
for k in range(0 if "control" in sys.argv else 2000):
    if refused(attempt(lambda: other.put(f"bulk/{k}", os.urandom(128 << 10)))):
        break
time.sleep(1)

log.write(b"two\n")
first = attempt(log.flush)
check(
    "the first flush is refused if the site is full (control)",
    refused(first) == ("control" not in sys.argv),
    repr(first),
)
other.delete("bulk", recursive=True)
began = now()
while not all(node["has_room"] for node in other.status()["nodes"]) and now() < began + 60:
    time.sleep(1)

outcomes = [attempt(call) for call in (log.flush, lambda: log.write(b"three\n"), log.close)]
got = at().get("log")
check(
    "the log",
    any(map(refused, outcomes)) or got == b"one\ntwo\nthree\n",
    f"{got}, after flush, write and close gave {outcomes}",
)
verdict("every line, or an error")
