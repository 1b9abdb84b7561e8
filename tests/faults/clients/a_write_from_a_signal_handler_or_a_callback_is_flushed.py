"""With `flush=True` each fsspec write is at another site when it returns, or raises. A job's SIGTERM handler saves a
checkpoint and exits; the signal comes while the job is in `fs.get`. A progress callback writes a file too. The site is
cut off, so each write must raise, or outlast the site. In the control both write outside `fs.get`."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import time

import fsspec
from rig import CLUSTER, TMP, A, at, attempt, check, dev, kill, refused, spawn, up, verdict

CONTROL = "control" in sys.argv
JOB = """
import signal, sys, time, fsspec, plait
fs = fsspec.filesystem("plait", flush=True, timeout=3)
def save(*_):
    try:
        with fs.open("c/checkpoint", "wb") as file:
            file.write(b"step 2")
        print("saved")
    except plait.Error as error:
        print(repr(error))
    sys.exit(0)
signal.signal(signal.SIGTERM, save)
fs.exists("c/inputs")
print("ready", flush=True)
time.sleep(60) if sys.argv[2] == "True" else fs.get("c/inputs", sys.argv[1], recursive=True)
"""
up(sites="arden,brisk")
with at() as session:
    session.put_many((f"inputs/{k}", b"x" * 1000) for k in range(20000))
    session.put("checkpoint", b"step 1")
    session.flush()
dev("partition", "arden")

job = spawn([sys.executable, "-c", JOB, TMP / "copy", str(CONTROL)], stdout=subprocess.PIPE, text=True)
assert job.stdout.readline() == "ready\n"
while not CONTROL and not os.path.exists(TMP / "copy"):
    time.sleep(0.005)
job.send_signal(signal.SIGTERM)
said = job.communicate(timeout=60)[0].strip()
assert said, "the download ended before the signal"

fs, outcomes = fsspec.filesystem("plait", flush=True, timeout=3), []


def report(*_, **__):
    outcomes.append(attempt(lambda: fs.pipe("c/progress", b"begun")))
    raise KeyboardInterrupt  # The user stops the download.


with contextlib.suppress(KeyboardInterrupt):
    report() if CONTROL else fs.get(
        "c/inputs/1", str(TMP / "one"), callback=fsspec.Callback(hooks={"report": report})
    )

kill(*A[:2])
for node in A[:2]:
    shutil.rmtree(CLUSTER / node / "data")
dev("heal")
checkpoint, progress = at("brisk").get_many(["checkpoint", "progress"])
check(
    "the handler's write",
    said != "saved" or checkpoint == b"step 2",
    f"{said[:40]}; after the site's loss {checkpoint}",
)
check(
    "the callback's write",
    refused(outcomes[0]) or progress,
    f"returned {outcomes[0]!r:.40}; after the site's loss {progress}",
)

verdict("FlushError, or a write that outlasts its site")
