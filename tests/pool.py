"""A pytest plugin with which many tests run side by side.

`./test.sh` starts several runs with more workers than the machine has cores, since most tests wait. The runs
share the folder in `PLAIT_TEST_POOL`, where they take turns to start a test. It starts if one of a few slots
is free, or else once the processors are at most `PLAIT_TEST_BUSY` percent busy.
"""

import contextlib
import ctypes
import fcntl
import os
import subprocess
import time
from pathlib import Path

import pytest

CLONE_NEWNS = 0x20000


def pytest_configure(config):
    if not hasattr(config, "workerinput"):
        config.pluginmanager.register(PromptFailures(config))
        return
    # Linux shares the processors among sessions, and each node has its own. In one session, all workers
    # together would get no more than one node.
    os.setsid()
    # A new mount namespace copies all mounts, and keeps their servers running. So no test that makes one may
    # see another worker's mounts. Without the right to make one, the tests make few.
    if ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0:
        subprocess.run(["mount", "--make-rslave", "/"], check=True)


class PromptFailures:
    """Says why a test has failed, without waiting for the end of the run."""

    def __init__(self, config):
        self._config = config

    def pytest_runtest_logreport(self, report):
        if report.failed and "PLAIT_TEST_POOL" in os.environ:
            crash = getattr(report.longrepr, "reprcrash", report.longrepr)
            self._config.get_terminal_writer().line(f"\n{report.nodeid} failed: {str(crash)[:2000]}")


def pytest_collection_modifyitems(config, items):
    """The long tests start first, so that no worker is left with one at the end."""

    def length(item):
        marks = {mark.name for mark in item.iter_markers()}
        return "heavy" in marks, "slow" in marks, "new_cluster" in getattr(item, "fixturenames", ())

    if hasattr(config, "workerinput"):
        items.sort(key=length, reverse=True)


@pytest.hookimpl(wrapper=True, tryfirst=True)  # The wait is no part of the test's time limit.
def pytest_runtest_protocol():
    folder = os.environ.get("PLAIT_TEST_POOL")
    with admitted(Path(folder)) if folder else contextlib.nullcontext():
        return (yield)


@contextlib.contextmanager
def admitted(folder):
    most = int(os.environ["PLAIT_TEST_BUSY"]) / 100
    with contextlib.ExitStack() as slot:
        with locked(folder / "turn", fcntl.LOCK_EX):
            while not take_one(folder.glob("slot-*"), slot) and busy_share() > most:
                pass
        yield


def take_one(slots, stack):
    for slot in slots:
        with contextlib.suppress(BlockingIOError):
            stack.enter_context(locked(slot, fcntl.LOCK_EX | fcntl.LOCK_NB))
            return True
    return False


@contextlib.contextmanager
def locked(path, how):
    with path.open("a") as file:
        fcntl.flock(file, how)
        try:
            yield
        finally:
            fcntl.flock(file, fcntl.LOCK_UN)  # A process that the test has forked may have the file too.


def busy_share():
    """Of this process's cores, over a moment. Work at a low priority does not count."""
    busy_before, all_before = ticks()
    time.sleep(0.2)
    busy, total = ticks()
    return (busy - busy_before) / max(1, total - all_before)


def ticks():
    own = {f"cpu{number}" for number in os.sched_getaffinity(0)}
    rows = [row[1:9] for row in map(str.split, Path("/proc/stat").read_text().splitlines()) if row[0] in own]
    user, nice, system, idle, iowait, *others = (sum(map(int, column)) for column in zip(*rows, strict=True))
    busy = user + system + sum(others)
    return busy, busy + nice + idle + iowait
