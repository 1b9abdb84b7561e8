"""A notebook reads a file by `simplecache::plait://`. The user presses Ctrl-C during the download, and
runs the cell again. It must then get the whole file, or an error. In the control nobody interrupts."""

import contextlib
import os
import signal
import sys
import threading
import time

import fsspec
from rig import TMP, at, attempt, check, refused, up, verdict

up()
content = os.urandom(1 << 20) * 128
with at() as s:
    s.put("reads", content)
cache = TMP / "cache"
cache.mkdir()


def read():
    with fsspec.open("simplecache::plait://c/reads", simplecache={"cache_storage": str(cache)}) as file:
        return file.read()


def interrupt():
    while not any(attempt(lambda: it.stat().st_size) for it in cache.iterdir()):
        time.sleep(0.001)
    os.kill(os.getpid(), signal.SIGINT)


if "control" not in sys.argv:
    signal.signal(signal.SIGINT, signal.default_int_handler)
    threading.Thread(target=interrupt, daemon=True).start()
with contextlib.suppress(KeyboardInterrupt):
    read()
got = attempt(read)
check(
    "the second read",
    refused(got) or got == content,
    repr(got) if refused(got) else f"{len(got)} of {len(content)} bytes",
)

verdict("the whole file")
