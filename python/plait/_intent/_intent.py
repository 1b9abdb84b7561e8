"""Follows one file from its opening, and judges its close."""

import gc
import itertools
import sys
import threading
from collections.abc import Callable
from types import FrameType
from typing import Any, Literal, NamedTuple, TypeAlias

from .. import _native
from . import _exits, _handlers, _tasks, _threads
from ._blocks import contexts
from ._handlers import Failure, all_at_hand, brings_data
from ._threads import handed_on

gc.callbacks.append(_native.note_collection)


class Verdict(NamedTuple):
    kind: Literal["whole", "released", "dropped", "collected", "failed", "refused"]
    """What to do with the file.

    whole      Save it.
    released   Its last user has let go of it, with no exception in sight. It is likely to be whole.
    dropped    Nobody meant to close it, and nobody would see an error.
    collected  The same, and wrappers that the collector finalises later may still write to it.
    failed     `cause` has cut it short, and will tell the program.
    refused    An exception may have cut it short, and the program may go on. `close` must raise.
    """
    why: str = ""
    cause: BaseException | None = None
    may_go_unseen: bool = False
    """The program may take `cause` for nothing to do with this file."""


_DROPPED = "the file was dropped without close()"


def _finaliser() -> int | None:
    """Identifies the `__del__` call that the caller is part of."""
    frames = _handlers.stack(sys._getframe())
    return next((id(it) for it in frames if it.f_code.co_name == "__del__"), None)


def _caller(outside: tuple[str, ...] = ("plait._intent", "plait._saving")) -> FrameType | None:
    """The code that has called into these modules. A thread of Arrow's has none."""
    frames = _handlers.stack(sys._getframe())
    return next((it for it in frames if not str(it.f_globals.get("__name__")).startswith(outside)), None)


def _is_callback(interrupted: int) -> bool:
    """Whether the collector has called code that closes the file on purpose, and no destructor."""
    frames = list(itertools.takewhile(lambda it: id(it) != interrupted, _handlers.stack(_caller())))
    return bool(frames) and frames[-1].f_code.co_name not in _handlers.CLEAN_UP


def _uncaught() -> object:
    """Identifies the last exception that nothing has caught. At a prompt, it ends no program."""
    trace = None if hasattr(sys, "ps1") else getattr(sys, "last_traceback", None)
    # pytest and the `code` module set that for exceptions which they have caught.
    return trace if trace and not trace.tb_frame.f_back else None


def _is_exit_handler() -> bool:
    main = threading.main_thread()
    return threading.get_ident() == main.ident and not main.is_alive()


class Intent:
    """One write, from its opening to its close."""

    Verdict: TypeAlias = Verdict
    across_threads = staticmethod(_threads.across_threads)

    def __init__(self) -> None:
        # Clean-up code may make a whole write of its own.
        failures, self._finaliser = all_at_hand() + handed_on(), _finaliser()
        self._older = [(it, it.error.__traceback__) for it in failures]
        self._elsewhere = _handlers.running_elsewhere()
        self._written_during = sys.exception() or (failures[0].error if failures else None)
        self._thread, self._opened_at = threading.get_ident(), _threads.moment()
        self._collection, self._uncaught = _native.collection(), _uncaught()
        self._is_opened_at_exit = _is_exit_handler()
        self._openers = _handlers.routines()
        self._written_for = handed_on()
        self._written_in: list[Failure] = []
        self._written_at: object = None
        self._opening_task = self._writing_task = _tasks.current()
        self._senders, self._opened_in = dict(_tasks.senders()), self._openers | _tasks.senders()
        self._users: _handlers.Routines = {}
        self._last_user: object = None

    @staticmethod
    def is_asked_by_text_wrapper() -> bool:
        """For the `seekable` of a file that is written in order.

        `TextIOWrapper` asks only a seekable file whether it is at the start, where a byte order mark belongs.
        Python code that asks means to seek.
        """
        frames = _handlers.stack(sys._getframe(1))
        caller = next((it for it in frames if it.f_code.co_name != "seekable"), None)
        return not caller or not _handlers.calls(caller, {"seekable"})

    @staticmethod
    def is_exception_passing() -> bool:
        return (failure := _handlers.at_hand()) is not None and failure.is_passing

    @staticmethod
    def can_raise() -> bool:
        """Compiled code may drop the error of a close, as Arrow's `copy_files` does."""
        return _caller() is not None

    @staticmethod
    def of_failure(cause: BaseException) -> Verdict:
        """For a write that `cause` has cut short."""
        if _handlers.may_end_dropped_generator(cause):
            return Verdict("failed", "its generator did not run to its end", cause, may_go_unseen=True)
        return Verdict("failed", f"{type(cause).__name__} cut it short", cause)

    def _handled(self) -> BaseException | None:
        handed = handed_on(self._opened_at)
        return sys.exception() or (handed[0].error if handed else None)

    def _is_noted(self, error: BaseException) -> bool:
        """Whether the present handler of `error` is known to have written."""
        may_have_left = self._written_in and (
            self._written_in[0].is_passing
            or error.__traceback__ is not self._written_at
            or self._written_in[0].handler not in (None, _handlers.block_of(error))
        )
        return error is self._written_during and not may_have_left

    def _note_written(self, error: BaseException) -> None:
        self._written_during, self._written_for = error, handed_on(self._opened_at)
        self._written_in, self._written_at = all_at_hand() + self._written_for, error.__traceback__
        self._users.update(_handlers.routines())

    def _note_use(self, caller: FrameType | None, writes: Callable[[FrameType, Any], bool]) -> None:
        if not caller:
            return
        error = self._handled()
        if (task := _tasks.current()) is not self._writing_task and writes(caller, error):
            self._writing_task, self._last_user = task, None
        if not (senders := _tasks.senders()).items() <= self._senders.items() and writes(caller, error):
            self._senders.update(senders)
        if error is None:
            if (user := (id(caller), caller.f_code)) != self._last_user:
                self._last_user = user
                self._users.update(_handlers.routines())
        elif not self._is_noted(error) and writes(caller, error):
            self._note_written(error)

    def note_write(self) -> None:
        """For `write`."""
        self._note_use(sys._getframe(1).f_back, brings_data)

    def note_look(self) -> None:
        """For `closed`, which the wrappers of `io` read at each write that they buffer."""
        self._note_use(sys._getframe(1).f_back, _handlers.writes)

    def judge(self, is_dropped: bool) -> Verdict:
        """Judges a close by the caller. `is_dropped` says that a finaliser is known to make it."""
        if verdict := self._judge_drop(is_dropped):
            return verdict
        if _uncaught() is not self._uncaught and _is_exit_handler():
            return Verdict("dropped", "the program ended with an exception")
        if not self._is_opened_at_exit and _is_exit_handler() and _exits.has_failed():
            return Verdict("dropped", "the program ended with a failure")
        failures = self._failures()
        if failures and not _handlers.IS_KNOWN:
            return Verdict(
                "refused",
                f"on this Python Plait cannot tell whether {type(failures[0].error).__name__} cut it short; "
                "if it is whole, close the file outside any handler",
            )
        if not failures and (cause := self._tasks_failure()) is not None:
            why = "its task is handling an exception; if it is whole, close the file after that block"
            return Verdict("refused", why, cause)
        if not (failure := next(filter(self._may_have_cut, failures), None)):
            return Verdict("whole")
        error = failure.error
        # A task or generator that has used the file would go on, and never see its driver's exception.
        felt = all_at_hand(self._users) + handed_on(self._opened_at, self._users)
        if not ((failure.is_passing or failure.will_raise) and any(it.error is error for it in felt)):
            block = "block that handles it" if failure.is_passing else "except block"
            why = f"{type(error).__name__} cut it short; if it is whole, close the file after the {block}"
            return Verdict("refused", why)
        if failure.thread not in (threading.get_ident(), self._thread) and self._written_during is error:
            # That thread may have opened it for this very exception, and written all of it.
            return Verdict("failed", f"it was closed for {type(error).__name__}", error, may_go_unseen=True)
        return self.of_failure(error)

    def awaits_status(self) -> bool:
        """For a close that is judged whole. Whether that depends on a status that is not known yet."""
        return not self._is_opened_at_exit and _is_exit_handler() and _exits.has_failed() is None

    def _failures(self) -> list[Failure]:
        return all_at_hand(self._openers) + handed_on(self._opened_at, self._openers)

    def _judge_drop(self, is_dropped: bool) -> Verdict | None:
        is_dropped = is_dropped or _finaliser() not in (None, self._finaliser)
        if (now := _native.collection()) and now != self._collection:
            return Verdict("collected", _DROPPED) if is_dropped or not _is_callback(now[1]) else None
        if not is_dropped:
            # A destructor in C++ has no frame of its own.
            closer = _caller()
            is_dropped = _handlers.only_drops(closer) if closer else sys.is_finalizing()
            return Verdict("dropped", _DROPPED) if is_dropped else None
        if sys.is_finalizing():
            return Verdict("collected", _DROPPED)
        user = _caller(outside=("plait.",))
        # Those steps also end a handler, and free the frames that its exception has kept.
        is_doubtful = (user and _handlers.only_drops(user)) or any(map(self._may_have_cut, self._failures()))
        return Verdict("dropped" if is_doubtful or not _handlers.IS_KNOWN else "released", _DROPPED)

    def _tasks_failure(self) -> BaseException | None:
        """`shield`, `gather` and `wait_for` run a handler's clean-up in a task of its own."""
        task = self._writing_task
        if task and _tasks.has_ended(task):
            task = self._opening_task
        if not task or task is _tasks.current() or not _handlers.IS_KNOWN:
            return None
        older = [error for it, _ in self._older for error in contexts(it.error)]
        return _tasks.cleans_up_for(
            task, [self._openers | self._users, self._senders], self._opened_in, older
        )

    def _may_have_cut(self, failure: Failure) -> bool:
        error = failure.error
        if any(it.is_still(failure) for it in self._elsewhere):
            return False
        for older, trace in self._older:
            # `Future.result` raises the same one anew, and the block may catch that.
            was_there = older.error is error and (older.is_passing or failure.is_hidden)
            if was_there and (error.__traceback__ is trace or not _handlers.leaves_with(error)):
                return False
        if failure.is_passing:
            return True
        written = [*contexts(self._written_during), *(it.error for it in self._written_for)]
        by_another = (
            it.is_passing or it.handler != failure.handler for it in self._written_in if it.error is error
        )
        by_its_callee = any(failure.handler in it.within for it in self._written_in)
        if any(it is error for it in written) and (by_its_callee or not any(by_another)):
            return False
        return failure.will_raise or not isinstance(error, StopIteration | StopAsyncIteration)
