"""Tells an exit handler whether `sys.exit` has ended the program with a failure.

Python keeps the status to itself. So this wraps `sys.exit`, and follows the exception that it raises.
"""

import dis
import functools
import gc
import inspect
import sys
import threading
from typing import Any, NoReturn

from .. import _native

_RESUMABLE = inspect.CO_GENERATOR | inspect.CO_COROUTINE | inspect.CO_ASYNC_GENERATOR
_plain_exit = sys.exit


class _Witness:
    """Lives as long as its `SystemExit`. Holding that would keep its frames' files open."""

    failure: int | None = None
    """The `id` of the last one, if its status is a failure's and its fate is not known yet."""
    has_ended_program = False

    def __init__(self, is_failure: bool) -> None:
        _Witness.failure = id(self) if is_failure else None

    def __del__(self, frame: Any = sys._getframe, collection: Any = _native.collection) -> None:
        if self.failure == id(self):
            # Only the interpreter handles an exception with no code of the program running.
            type(self).has_ended_program |= frame().f_back is None and not collection()
            type(self).failure = None

    def __reduce__(self) -> tuple[Any, ...]:
        return type(None), ()


@functools.wraps(_plain_exit)
def _exit(*status: Any) -> NoReturn:
    try:
        _plain_exit(*status)
    except SystemExit as error:
        if threading.current_thread() is threading.main_thread():
            vars(error)["_plait_witness"] = _Witness(error.code not in (None, 0))
        raise


def _has_left_program(error: SystemExit) -> bool:
    """Whether the outermost code above it has ended with an exception."""
    frame = error.__traceback__ and error.__traceback__.tb_frame
    while frame and frame.f_back:
        frame = frame.f_back
    if not frame or frame.f_code.co_flags & _RESUMABLE:
        return False
    return not dis.opname[frame.f_code.co_code[frame.f_lasti]].startswith("RETURN")


def has_failed() -> bool:
    """For an exit handler."""
    if _Witness.failure:
        # Something else may still have the exception, as a task of asyncio does.
        for error in gc.get_objects():
            if type(error) is SystemExit and id(vars(error).get("_plait_witness")) == _Witness.failure:
                _Witness.has_ended_program |= _has_left_program(error)
        _Witness.failure = None
    return _Witness.has_ended_program


sys.exit = _exit
