"""What a suspended asyncio task is doing. Its exception is hidden from the tasks that it waits for."""

import contextlib
import functools
import gc
import sys
import threading
import weakref
from collections.abc import Iterator
from types import FrameType
from typing import Any, cast

from ._blocks import handlers_at
from ._handlers import Routines, always_raises, has_swallowed, routines

Task = weakref.ref[Any]


class _Sender(threading.local):
    task: Task | None = None
    routines: Routines | None = None


_sender = _Sender()


def _run_as(task: Task, sent_by: Routines, call: Any, /, *args: Any, **options: Any) -> Any:
    _sender.task, _sender.routines = task, sent_by
    try:
        return call(*args, **options)
    finally:
        _sender.task = _sender.routines = None


def on_behalf(call: Any) -> Any:
    """For a pool's thread, where it then counts as a call of the present task."""
    return functools.partial(_run_as, task, senders() | routines(), call) if (task := current()) else call


def senders() -> Routines:
    """The coroutines that have given this thread its call."""
    return _sender.routines or {}


def current() -> Task | None:
    return _running() or _sender.task


def _running() -> Task | None:
    if asyncio := sys.modules.get("asyncio"):
        with contextlib.suppress(RuntimeError, AttributeError):
            if task := asyncio.current_task():
                return weakref.ref(task)
    return None


def has_ended(task: Task) -> bool:
    return (it := task()) is None or it.done()


def _chain(task: Task) -> Iterator[tuple[Any, FrameType]]:
    """What the task is running, from the outside in."""
    routine = it.get_coro() if (it := task()) else None
    while True:
        if type(routine).__name__ in ("async_generator_asend", "async_generator_athrow", "anext_awaitable"):
            routine = gc.get_referents(routine)[0]
        elif frame := getattr(routine, "cr_frame", None) or getattr(routine, "ag_frame", None):
            yield routine, frame
            routine = getattr(routine, "cr_await", None) or getattr(routine, "ag_await", None)
        else:
            return


def _handled_by(routine: Any) -> BaseException:
    """Of one that waits in a handler. No attribute has its exception, but the collector lists it last."""
    return cast(BaseException, gc.get_referents(routine)[-1])


def cleans_up_for(
    task: Task, users: list[Routines], openers: Routines, older: list[BaseException]
) -> BaseException | None:
    """The exception for which one of a file's `users` waits in a handler of that task.

    A handler that opened the file does not count, nor an `except` block that wrote or caught a stream's end.
    """
    chain = list(_chain(task))
    if any(has_swallowed(frame) for _, frame in chain):
        return None
    for routine, frame in chain:
        code, key = frame.f_code, (id(frame), frame.f_code)
        before = [handlers_at(code, it[key]) for it in users if key in it]
        if not (now := handlers_at(code, frame.f_lasti)):
            continue
        error = _handled_by(routine)
        opened_in = handlers_at(code, openers[key]) if key in openers else {}
        if not any(error is it for it in older):  # It may have entered the same handler again.
            opened_in = {it: kind for it, kind in opened_in.items() if it != next(iter(now))}
        new = [it for it in now if it not in opened_in and not any(then.get(it) for then in before)]
        if before and new:
            has_run_out = isinstance(error, StopIteration | StopAsyncIteration) and not always_raises(frame)
            if not (has_run_out and len(new) == 1 and now[new[0]]):
                return error
    return None
