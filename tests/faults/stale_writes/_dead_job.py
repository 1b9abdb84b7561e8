"""A job that dies just after it has sent the delete of `log`."""

import os
import re
import threading

from rig import (
    TMP,
    at,
    attempt,
    check,
    forks,
    plait,
)
from triggers import address, client_file, relay, until


class CutOffJob:
    """It reaches arden-0 through a relay, which holds all bytes from `cut_off` until `flowing` is set."""

    def __init__(self, timeout=30):
        self.flowing, self._is_held, self._own = threading.Event(), False, TMP / "job.toml"
        self._pipe, theirs = forks.Pipe()
        self._process = forks.Process(target=self._work, args=(theirs, timeout), daemon=True)
        self._process.start()
        nodes = f'nodes = ["{relay(address("arden-0"), self._hook)}"]'
        self._own.write_text(re.sub(r"nodes = \[.*?\]", nodes, client_file("arden-0").read_text(), count=1))
        self._own.chmod(0o600)

    def _work(self, pipe, timeout):
        mine = plait.connect(self._own, "c", after=pipe.recv(), timeout=timeout)
        mine.put("other", b"x")
        pipe.send(None)
        pipe.recv()
        # It dies before it would try another node, since the relay stands before only one.
        threading.Timer(0.1, os.kill, (os.getpid(), 9)).start()
        mine.delete_many(["log"])

    def _hook(self, state, data):
        return self.flowing.wait() and state["outward"] if self._is_held else True

    def cut_off(self, after=None, deletes=True):
        """Lets it connect and write, and returns once it is dead."""
        self._pipe.send(after)
        self._pipe.recv()
        self._is_held = True
        self._pipe.send(None) if deletes else self._process.kill()
        assert until(lambda: not self._process.is_alive(), 60), "the job did not end"


def check_that_nothing_is_void():
    for site in "arden", "brisk":
        session = at(site)
        got, lost = attempt(lambda: session.get("log")), [it.why for it in session.lost()]
        check(f"the log at {site}", not lost, f"{got!r}; lost: {lost}")
