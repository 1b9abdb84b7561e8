"""One of Arden's two nodes hangs. A job at the other sends the delete of a log, gets no acknowledgement, and is killed. Later a job at
Brisk appends to the log through an open file, and flushes. That line must not be void when the node goes on.
With `control`, no delete is sent."""

import time

import fsspec
from _k6 import start_deleter
from rig import at, attempt, check, config, up, verdict
from triggers import CONTROL, pause, resume, until

up("--rtt", "40", "--threads", "1", sites="arden,brisk,corvel", nodes=2)
send = start_deleter()
assert until(lambda: at("brisk").get("other"), 60), "Brisk lacks the first writes"
pause("arden-1")
if not CONTROL:
    send()
time.sleep(10)
fs = fsspec.filesystem("plait", config=config("brisk"))
check("the log while the node hangs (control)", fs.cat("c/log") == b"first\n", fs.cat("c/log"))
with fs.open("c/log", "ab") as log:
    log.write(b"flushed\n")
fs.session("c").flush(60)
resume("arden-1")
time.sleep(5)
session = at("brisk")
session.wait_for(at(timeout=60).site_token(60), 60)
got, lost = attempt(lambda: session.get("log")), [it.why for it in session.lost()]
check("the log at Brisk", got == b"first\nflushed\n", f"{got!r}; lost: {lost}")
verdict("a log that keeps its flushed line")
