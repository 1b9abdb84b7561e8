"""At one of Arden's two nodes the syncs stall, for less time than makes a node stand still. A job at the other sends the delete of a log,
gets no acknowledgement, and is killed. Three seconds later a job at Brisk appends to the log through an open file, and flushes. That line
must not be void when the disk answers. With `control`, no delete is sent."""

import time

import fsspec
from _k6 import start_deleter
from rig import at, attempt, check, config, leave, now, pid_of, up, verdict
from triggers import CONTROL, hang, until

STALL = 8
up("--rtt", "40", "--threads", "1", sites="arden,brisk,corvel", nodes=2)
send = start_deleter()
assert until(lambda: at("brisk").get("other"), 60), "Brisk lacks the first writes"
fs = fsspec.filesystem("plait", config=config("brisk"), timeout=90)
syncs = "fdatasync,fsync"
tracer = hang(pid_of("arden-1"), "-e", f"trace={syncs}", "-e", f"inject={syncs}:delay_exit={STALL}000000")
began = now()
if not CONTROL:
    send()
time.sleep(3)
if was_there := fs.exists("c/log"):
    with fs.open("c/log", "ab") as log:
        # The delete may have shown since the look.
        before = b"first\n" if CONTROL or log.tell() else b""
        log.write(b"flushed\n")
    fs.session("c").flush(90)
time.sleep(max(0, began + STALL + 1 - now()))
tracer.kill()
time.sleep(3)
session = at("brisk", timeout=90)
session.wait_for(at(timeout=90).site_token(90), 90)
got, lost = attempt(lambda: session.get("log")), [it.why for it in session.lost()]
if not was_there and not CONTROL and isinstance(got, FileNotFoundError):
    leave(3, "expected the delete to wait for the disk; got that it showed first")
check("the log's existence during the stall", was_there, was_there)
if was_there:
    check("the log at Brisk", got == before + b"flushed\n" and not lost, f"{got!r}; lost: {lost}")
verdict("that the flushed line is not void")
