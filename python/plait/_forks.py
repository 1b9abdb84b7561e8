"""What a forked child needs to carry on."""

import contextlib
import multiprocessing.util
import os
import threading
import weakref
from typing import Protocol

from .errors import Error


class Lock:
    """Calling it gives this process's lock. The parent's may be held by a thread that the child lacks."""

    def __init__(self) -> None:
        self._locks: dict[int, threading.RLock] = {}

    def __call__(self) -> threading.RLock:
        pid = os.getpid()
        return self._locks.get(pid) or self._locks.setdefault(pid, threading.RLock())


class Leasing(Protocol):
    def _lease_again(self) -> object: ...


_leasing: dict[int, "weakref.ref[Leasing]"] = {}


def keep_in_children(holder: Leasing) -> None:
    """The parent's lease may end before a worker first reads, so each worker takes its own at once."""
    key, holders = id(holder), _leasing
    holders[key] = weakref.ref(holder, lambda _: holders.pop(key, None))


def release(holder: Leasing) -> None:
    _leasing.pop(id(holder), None)


def _lease_all(holders: list["weakref.ref[Leasing]"]) -> None:
    for reference in holders:
        # The first read tries again, and has somebody to raise to.
        with contextlib.suppress(Error):
            if holder := reference():
                holder._lease_again()


def _in_worker(_: object) -> None:
    if holders := list(_leasing.values()):
        threading.Thread(target=_lease_all, args=[holders], name="plait", daemon=True).start()


# Not after every fork: a daemon or a subprocess closes the thread's descriptors, and reuses their numbers.
multiprocessing.util.register_after_fork(_in_worker, _in_worker)
