"""What a forked child needs to carry on."""

import contextlib
import multiprocessing.util
import os
import threading
import weakref
from collections import defaultdict
from collections.abc import Callable
from typing import NoReturn, Protocol

from . import _native
from .errors import Error


class Lock:
    """Calling it gives this process's lock. The parent's may be held by a thread that the child lacks."""

    def __init__(self) -> None:
        self._locks: dict[int, threading.RLock] = {}

    def __call__(self) -> threading.RLock:
        pid = os.getpid()
        return self._locks.get(pid) or self._locks.setdefault(pid, threading.RLock())


class Holding(Protocol):
    def hold(self, holds: list[_native.Hold]) -> None: ...


class Leasing(Protocol):
    def _inherit(self) -> tuple[Holding, _native.Hold] | None:
        """What needs a lease, and who can take it. The holder keeps the `Hold` until it has its own."""


_leasing: dict[int, "weakref.ref[Leasing]"] = {}


def keep_in_children(holder: Leasing) -> None:
    """The parent's lease may end before a worker first reads, so each worker takes its own at once."""
    key, holders = id(holder), _leasing
    holders[key] = weakref.ref(holder, lambda _: holders.pop(key, None))


def release(holder: Leasing) -> None:
    _leasing.pop(id(holder), None)


_plain_exit = os._exit
before_exit: list[Callable[[bool], None]] = []
"""They keep the open files that the native module does not know, and are told whether they may wait."""


def _wrap_exit(is_worker: bool) -> None:
    """`os._exit` skips the handlers that keep and report unsaved files.

    It is a worker's ordinary end. Any other caller wants to end soon, and with the status that it gives.
    """
    plain_exit, report_debts, keep_open_files = _plain_exit, _native.report_debts, _native.keep_open_files
    keepers, end_deferred = before_exit, _native.end_deferred

    def _exit(status: int) -> NoReturn:
        are_saved = end_deferred(status == 0)
        try:
            for keep in keepers:
                keep(is_worker)
        finally:
            keep_open_files(is_worker)
            has_failed = (report_debts() and is_worker) or not are_saved
            plain_exit(1 if has_failed and status == 0 else status)

    # A pickle finds it by these.
    _exit.__module__, _exit.__qualname__ = "os", "_exit"
    os._exit = _exit


def _in_worker(_: object) -> None:
    _wrap_exit(is_worker=True)
    wanted = defaultdict(list)
    for reference in list(_leasing.values()):
        # The first read tries again, and has somebody to raise to.
        with contextlib.suppress(Error):
            if (holder := reference()) and (inherited := holder._inherit()):
                wanted[inherited[0]].append(inherited[1])
    for link, holds in wanted.items():
        link.hold(holds)


# Not after every fork: most other children run a command at once.
multiprocessing.util.register_after_fork(_in_worker, _in_worker)
_wrap_exit(is_worker=multiprocessing.parent_process() is not None)
