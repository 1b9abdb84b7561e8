"""Carries an exception to the thread that its handler gives a call to, which Python does not do."""

import contextlib
import functools
import itertools
import sys
import threading
from collections.abc import Callable
from typing import Any, NamedTuple, TypeVar, cast

from ._handlers import CLEAN_UP, IS_KNOWN, WRITES, Failure, Routines, all_at_hand, compiled_name, routines
from ._tasks import on_behalf

Method = TypeVar("Method", bound=Callable[..., object])

moment = itertools.count().__next__
"""Orders the opening of files and the handing on of calls."""


class Handed(NamedTuple):
    failures: list[Failure]
    at: int
    spared: Routines
    """The tasks and generators that the call came from, and whose drivers alone handle those."""


class _Here(threading.local):
    handed: Handed | None = None


_here = _Here()


def handed_on(opened_at: int = -1, owners: Routines | None = None) -> list[Failure]:
    """What the thread that asked for this call was handling. That cut short no file opened later."""
    handed = _here.handed
    if not handed or opened_at >= handed.at:
        return []
    is_spared = owners and any(owners.get(key) not in (None, at) for key, at in handed.spared.items())
    return [] if is_spared else handed.failures


def _to_hand_on() -> Handed | None:
    if not (failures := all_at_hand()):
        return _here.handed
    spared = {key: at for key, at in routines().items() if not all_at_hand({key: -1})}
    return Handed(failures, moment(), spared)


def _run_for(handed: Handed | None, call: Any, /, *args: Any, **options: Any) -> Any:
    outer = _here.handed
    try:
        if handed and handed.failures[0].thread != threading.get_ident():
            _here.handed = handed
        return call(*args, **options)
    finally:
        _here.handed = outer


def _open_or_close(handed: Handed | None, method: Any, /, *args: Any, **options: Any) -> Any:
    """By its name, `_handlers` knows that what a wrapper flushes under it is no new write."""
    return _run_for(handed, method, *args, **options)


def _as_write(write: Any, /, *args: Any, **options: Any) -> Any:
    """By the name that it calls, `_handlers` knows of a write that a wrapper only buffers."""
    return write(*args, **options)


class _AcrossThreads:
    def __init__(self, method: Any) -> None:
        self._method = method

    def __get__(self, owner: object, kind: type | None = None) -> Any:
        bound = self._method.__get__(owner, kind)
        if owner is None or sys.exception() is None:
            return bound
        return functools.partial(_open_or_close, _to_hand_on(), bound)


def across_threads(method: Method) -> Method:
    """For what opens or closes a file. If a thread gets `file.close`, only the look-up sees the error."""
    return cast(Method, _AcrossThreads(method))


def _hand_on_in_pools() -> None:
    """`asyncio.to_thread` and `run_in_executor` go through such a pool too."""
    from concurrent.futures import ThreadPoolExecutor

    plain_submit: Callable[..., Any] = ThreadPoolExecutor.submit

    @functools.wraps(plain_submit)
    def submit(self: Any, fn: Any, /, *args: Any, **options: Any) -> Any:
        # This subclass pickles its calls, and shares no files.
        isolated = getattr(sys.modules.get("concurrent.futures.interpreter"), "InterpreterPoolExecutor", ())
        if not isinstance(self, isolated):
            if handed := _to_hand_on():
                if (name := compiled_name(fn)) in WRITES:
                    fn = functools.partial(_as_write, fn)
                fn = functools.partial(_open_or_close if name in CLEAN_UP else _run_for, handed, fn)
            fn = on_behalf(fn)
        return plain_submit(self, fn, *args, **options)

    ThreadPoolExecutor.submit = submit  # type: ignore[method-assign]


if IS_KNOWN:
    with contextlib.suppress(RuntimeError):  # Pools cannot be imported once the interpreter is ending.
        _hand_on_in_pools()
