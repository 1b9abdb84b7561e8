"""A node goes away with the delete of a log, which was never acknowledged. Another job appends to that log, and flushes."""

import time

import fsspec
from rig import at, attempt, check, forks, refused, verdict
from triggers import at_node, client_file


def _job(pipe):
    mine = at_node("arden-0")
    mine.put("other", b"x")
    pipe.send(None)
    pipe.recv()
    mine.delete_many(["log"])


def start_deleter():
    """Gives a function that makes a job at arden-0 send the delete, and kills it before it can try another node."""
    with at() as session:
        session.put("log", b"first\n")
    time.sleep(3)
    pipe, theirs = forks.Pipe()
    process = forks.Process(target=_job, args=(theirs,), daemon=True)
    process.start()
    pipe.recv()

    def send():
        pipe.send(None)
        time.sleep(0.1)
        process.kill()

    return send


def append_and_judge(bring_back):
    time.sleep(3)
    got = at_node("arden-1").get("log")
    check("the log while the node is away (control)", got == b"first\n", got)
    fs = fsspec.filesystem("plait", config=str(client_file("arden-1")))

    def append():
        with fs.open("c/log", "ab") as log:
            log.write(b"flushed\n")
        fs.session("c").flush()

    outcome = attempt(append)
    bring_back()
    time.sleep(5)
    for site in "arden", "brisk":
        session = at(site)
        got, lost = attempt(lambda: session.get("log")), [it.why for it in session.lost()]
        ok = refused(outcome) or got == b"first\nflushed\n"
        check(f"the log at {site}", ok, f"{got!r}; the flush gave {outcome or 'success'}; lost: {lost}")
    verdict("a log that keeps its flushed line")
