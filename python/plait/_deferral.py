"""A close in an exit handler takes effect once the program's status is known, or at its next call."""

import contextlib
import sys
import threading
from collections.abc import Iterator

from . import _native
from .errors import Error

_saver: int | None = None
"""The thread whose saves are being deferred."""
has_files = False


@contextlib.contextmanager
def deferring() -> Iterator[None]:
    global _saver
    _saver = threading.get_ident()
    try:
        yield
    finally:
        _saver = None


def is_on() -> bool:
    return _saver == threading.get_ident()


def commit(output: _native.Output, is_new: bool, is_claimed: bool, flush: float | None = None) -> None:
    """A deferred one is flushed with the time-out `flush`. The caller does that for any other."""
    global has_files
    if is_on():
        output.defer(flush)
        has_files = True
    else:
        output.commit(is_new, is_claimed)


def catch_up() -> None:
    """Comes before each call to a site, which must see the closed files, and not show before them."""
    global has_files
    if has_files and not is_on() and not sys.is_finalizing():
        has_files = False
        if not _native.end_deferred(True):
            _native.owe("a file that was closed at exit")
            raise Error("a file that was closed at exit was not saved")
