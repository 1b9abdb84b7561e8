"""Tells an exit handler how the program has ended.

Python keeps the status to itself. So this wraps `sys.exit`, and follows the exception that it raises. After
any other `SystemExit` it says that it does not know.
"""

import atexit
import dis
import functools
import gc
import inspect
import sys
import threading
from types import FrameType
from typing import Any, NoReturn

from .. import _native

_RESUMABLE = inspect.CO_GENERATOR | inspect.CO_COROUTINE | inspect.CO_ASYNC_GENERATOR
_plain_exit = sys.exit


class _Witness:
    """Lives as long as its `SystemExit`. Holding that would keep its frames' files open."""

    last: int | None = None
    """The `id` of the last one, if its fate is not known yet."""
    is_failure = False
    has_ended_program = False

    def __init__(self, is_failure: bool) -> None:
        if not _Witness.has_ended_program:
            _Witness.last, _Witness.is_failure = id(self), is_failure

    def __del__(self, frame: Any = sys._getframe, collection: Any = _native.collection) -> None:
        if self.last == id(self):
            # Only the interpreter handles an exception with no code of the program running.
            type(self).has_ended_program |= frame().f_back is None and not collection()
            type(self).last = None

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


def _outermost(frame: FrameType | None) -> FrameType | None:
    while frame and frame.f_back:
        frame = frame.f_back
    return frame


def _has_raised(frame: FrameType | None) -> bool:
    """For one that has ended."""
    if not frame or frame.f_code.co_flags & _RESUMABLE:
        return False
    return not dis.opname[frame.f_code.co_code[frame.f_lasti]].startswith("RETURN")


class _Program:
    """The main thread's outermost code."""

    frame = _outermost(sys._current_frames().get(threading.main_thread().ident or 0))
    has_raised = False

    @classmethod
    def note_end(cls) -> None:
        """It lets go of the frame, so that the program's variables are finalised as usual."""
        # A worker of `multiprocessing` runs its exit handlers under that code.
        if cls.frame and cls.frame is not _outermost(sys._getframe()):
            cls.frame, cls.has_raised = None, _has_raised(cls.frame)


def has_failed() -> bool | None:
    """For an exit handler. `None` if an exception with an unknown status has ended the program."""
    if _Witness.last:
        # Something else may still have the exception, as a task of asyncio does.
        for error in gc.get_objects():
            if type(error) is SystemExit and id(vars(error).get("_plait_witness")) == _Witness.last:
                trace = error.__traceback__
                _Witness.has_ended_program |= _has_raised(_outermost(trace and trace.tb_frame))
        _Witness.last = None
    if _Witness.has_ended_program:
        return _Witness.is_failure
    _Program.note_end()
    return None if _Program.has_raised else False


sys.exit = _exit
atexit.register(_Program.note_end)
