"""What a suspended asyncio task is doing. Its exception is hidden from the tasks that it waits for."""

import contextlib
import sys
import weakref
from collections.abc import Iterator
from types import FrameType
from typing import Any

from ._blocks import handlers_at
from ._handlers import Routines, has_swallowed

Task = weakref.ref[Any]


def current() -> Task | None:
    if asyncio := sys.modules.get("asyncio"):
        with contextlib.suppress(RuntimeError, AttributeError):
            if task := asyncio.current_task():
                return weakref.ref(task)
    return None


def has_ended(task: Task) -> bool:
    return (it := task()) is None or it.done()


def _frames(task: Task) -> Iterator[FrameType]:
    routine = it.get_coro() if (it := task()) else None
    while frame := getattr(routine, "cr_frame", None):
        yield frame
        routine = getattr(routine, "cr_await", None)


def is_cleaning_up(task: Task, users: Routines) -> bool:
    """Whether one of `users` is in a handler of that task, other than an `except` block that it stood in."""
    frames = list(_frames(task))
    if any(map(has_swallowed, frames)):
        return False
    for frame in frames:
        if (then := users.get((id(frame), frame.f_code))) is not None:
            before = handlers_at(frame.f_code, then)
            if any(not before.get(it) for it in handlers_at(frame.f_code, frame.f_lasti)):
                return True
    return False
