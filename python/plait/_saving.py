"""Tells the close that ends a good write from the one that cleans up after a failure.

Text wrappers, compressors, `fsspec.open` and pandas all close a file without saying that an exception is
on its way, and so do finalisers.
"""

import contextlib
import os
import sys
import threading
import warnings
from collections import defaultdict
from collections.abc import Callable, Iterator
from types import FrameType
from typing import Any, cast

from . import _handlers, _native, _tasks, _threads
from ._blocks import contexts
from ._collector import collection
from ._forks import Lock
from ._handlers import Failure, all_at_hand, brings_data
from ._threads import Method, across_threads, handed_on
from .errors import ClosedError, Error, LocalError

_dropped: dict[str, list[int]] = defaultdict(list)
"""The debts of each name that was not saved, with nobody to raise to."""


def watched(method: Method) -> Method:
    """For a method that loses bytes if it is cut short.

    If that happens under the `close` of a wrapper of `io`, that hides the exception while it closes the file.
    """
    return cast(Method, _native.Watched(method))


def passes_for_seekable() -> bool:
    """The `seekable` of a file that is written in order.

    `TextIOWrapper` asks only a seekable file whether it is at the start, where a byte order mark belongs.
    Python code that asks means to seek.
    """
    caller = sys._getframe(1).f_back
    while caller and caller.f_code.co_name == "seekable":
        caller = caller.f_back
    return not caller or _handlers.callee(caller) != "seekable"


def _finaliser() -> int | None:
    """Identifies the `__del__` call that the caller is part of."""
    frame: FrameType | None = sys._getframe()
    while frame and frame.f_code.co_name != "__del__":
        frame = frame.f_back
    return id(frame) if frame else None


def _runs_under(module: str) -> bool:
    return any(it.f_globals.get("__name__") == module for it in _handlers.stack(sys._getframe()))


def _closer() -> FrameType | None:
    """The code that has called into this module. A thread of Arrow's has none."""
    frame: FrameType | None = sys._getframe()
    while frame and (frame.f_globals is globals() or frame.f_globals is vars(_threads)):
        frame = frame.f_back
    return frame


def _uncaught() -> object:
    """Identifies the last exception that nothing has caught. At a prompt, it ends no program."""
    trace = None if hasattr(sys, "ps1") else getattr(sys, "last_traceback", None)
    # pytest and the `code` module set that for exceptions which they have caught.
    return trace if trace and not trace.tb_frame.f_back else None


def _is_exit_handler() -> bool:
    main = threading.main_thread()
    return threading.get_ident() == main.ident and not main.is_alive()


def warn_unsaved(name: str, why: str) -> None:
    """For a finaliser, which has nobody to raise to. Unless it saves `name`, the process will fail."""
    _dropped[name].append(_native.owe(repr(name)))
    warnings.warn(f"the write to {name!r} was not saved: {why}", RuntimeWarning, stacklevel=2)


@contextlib.contextmanager
def closed_on_failure(file: Any) -> Iterator[None]:
    """Goes around the making of a wrapper. If that fails, the caller never gets a file to close."""
    with contextlib.ExitStack() as on_failure:
        on_failure.push(file.__exit__)
        yield
        on_failure.pop_all()


def check_metadata(lost: str | None, may_lose: bool) -> None:
    """Ends a copy, which says what it has `lost` on the way."""
    if lost and not may_lose:
        raise LocalError(f"{lost}; all else was copied, and lose_metadata=True accepts that")


class Attempt:
    """One atomic write, from its opening to its close."""

    def __init__(self, name: str) -> None:
        self._name, self._pid = name, os.getpid()
        # Clean-up code may make a whole write of its own.
        failures, self._finaliser = all_at_hand() + handed_on(), _finaliser()
        self._older = [(it, it.error.__traceback__) for it in failures]
        self._written_during = sys.exception() or (failures[0].error if failures else None)
        self._thread, self._opened_at = threading.get_ident(), _threads.moment()
        self._collection, self._uncaught = collection(), _uncaught()
        self._openers = _handlers.routines()
        self._written_for = handed_on()
        self._written_in: list[Failure] = []
        self._written_at: object = None
        self._opening_task = self._writing_task = _tasks.current()
        self._senders, self._opened_in = dict(_tasks.senders()), self._openers | _tasks.senders()
        self._users: _handlers.Routines = {}
        self._last_user: object = None
        self.dropped = self.is_handed_over = False
        # Not every file that is left open is finalised.
        self._debt = _native.owe(repr(name))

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
            if self._opened_in and task is self._opening_task and not handed_on() and writes(caller, None):
                self._opened_in = {}  # It has left that handler, and may enter it for another exception.
            if (user := (id(caller), caller.f_code)) != self._last_user:
                self._last_user = user
                self._users.update(_handlers.routines())
        elif not self._is_noted(error) and writes(caller, error):
            self._note_written(error)

    def note_write(self) -> None:
        """For `write`."""
        self._note_use(sys._getframe(1).f_back, brings_data)

    def check_process(self) -> None:
        """For a `write` that would only fill a buffer."""
        if self._pid != os.getpid() and not self.dropped:
            raise ClosedError("a file that is being written cannot cross a fork; open another")

    def note_look(self) -> None:
        """For `closed`, which the wrappers of `io` read at each write that they buffer."""
        self._note_use(sys._getframe(1).f_back, _handlers.writes)

    def hand_over(self) -> None:
        """Another object may save the file."""
        self.is_handed_over = True
        self.end()

    def end(self, is_saved: bool = False) -> None:
        """The caller knows what became of the write."""
        _native.settle(self._debt)
        for debt in _dropped.pop(self._name, ()) if is_saved else ():
            _native.settle(debt)

    def _warn(self, why: str) -> None:
        if self._pid == os.getpid():  # Or it is the parent's to save.
            warn_unsaved(self._name, why)

    def is_good(self) -> bool:
        """Whether a close by the caller should save the write. If not, it has said why."""
        closer = _closer()
        # A destructor in C++ has no frame of its own.
        if (
            self.dropped
            or _finaliser() not in (None, self._finaliser)
            or ((now := collection()) and now is not self._collection and not _runs_under("weakref"))
            or (_handlers.only_drops(closer) if closer else sys.is_finalizing())
        ):
            self._warn("the file was dropped without close()")
            return False
        if _uncaught() is not self._uncaught and _is_exit_handler():
            self._warn("the program ended with an exception")
            return False
        failures = all_at_hand(self._openers) + handed_on(self._opened_at, self._openers)
        if failures and not _handlers.IS_KNOWN:
            raise Error(
                f"the write to {self._name!r} was not saved, since on this Python Plait cannot tell whether "
                f"{type(failures[0].error).__name__} cut it short; if it is whole, close the file "
                "outside any handler"
            )
        if not failures and (cause := self._tasks_failure()) is not None:
            raise Error(
                f"the write to {self._name!r} was not saved, since its task is handling an exception; "
                "if it is whole, close the file after that block"
            ) from cause
        if not (failure := next(filter(self._may_have_cut, failures), None)):
            return True
        error = failure.error
        # A task or generator that has used the file would go on, and never see its driver's exception.
        felt = all_at_hand(self._users) + handed_on(self._opened_at, self._users)
        if not ((failure.is_passing or failure.will_raise) and any(it.error is error for it in felt)):
            block = "block that handles it" if failure.is_passing else "except block"
            raise Error(
                f"the write to {self._name!r} was not saved, since {type(error).__name__} cut it short; "
                f"if it is whole, close the file after the {block}"
            )
        if failure.thread not in (threading.get_ident(), self._thread):
            # That thread may have opened it for this very exception, and written all of it.
            warn_unsaved(self._name, f"it was closed for {type(error).__name__}")
        self.fail(error)
        return False

    def _tasks_failure(self) -> BaseException | None:
        """`shield`, `gather` and `wait_for` run a handler's clean-up in a task of its own."""
        task = self._writing_task
        if task and _tasks.has_ended(task):
            task = self._opening_task
        if not task or task is _tasks.current() or not _handlers.IS_KNOWN:
            return None
        return _tasks.cleans_up_for(task, [self._openers | self._users, self._senders], self._opened_in)

    def _may_have_cut(self, failure: Failure) -> bool:
        error = failure.error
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

    def note_refusal(self, error: Exception) -> None:
        """For a close that raises. Compiled code may drop that, as Arrow's `copy_files` does."""
        if not _closer():
            warn_unsaved(self._name, str(error))

    def fail(self, cause: BaseException) -> None:
        """Makes the loss known, also where `cause` would pass for success."""
        message = f"the write to {self._name!r} was cut short, and was not saved"
        if _handlers.may_end_dropped_generator(cause):
            warn_unsaved(self._name, "its generator did not run to its end")
        ends = GeneratorExit | StopIteration | StopAsyncIteration
        if isinstance(cause, ends) or (isinstance(cause, SystemExit) and not cause.code):
            raise Error(message)
        cause.add_note(message)


class SavedOnClose:
    """For a file object that is saved by a deliberate close, and by nothing else."""

    _attempt: Attempt | None = None
    _lock = Lock()
    _cut: BaseException | None = None
    """What ended a `watched` method."""

    def _save(self) -> None:
        raise NotImplementedError

    def _release(self) -> None:
        """Closes the file, whether or not it was saved."""
        raise NotImplementedError

    def _check_whole(self) -> None:
        if self._cut and not isinstance(self._cut, Exception):
            raise self._cut  # No error may take the place of a Ctrl-C.
        if self._cut:
            raise Error("an earlier write to this file was cut short, so it is not saved") from self._cut

    @across_threads
    def close(self) -> None:
        """Saves the file, unless an exception has cut the write short."""
        with self._lock():
            attempt, self._attempt, is_saved = self._attempt, None, False
            try:
                if attempt and attempt.is_good():
                    self._check_whole()
                    self._save()
                    is_saved = True
            except Exception as error:
                if attempt:
                    attempt.note_refusal(error)
                raise
            finally:
                if attempt:
                    attempt.end(is_saved)
                self._release()
                self._cut = None

    def discard(self) -> None:
        """Closes the file, and leaves the old one as it was."""
        with self._lock():
            attempt, self._attempt = self._attempt, None
            if attempt:
                attempt.end()
            self._release()

    def __exit__(self, kind: object, error: BaseException | None, trace: object) -> None:
        if error and (attempt := self._attempt):
            self.discard()
            attempt.fail(error)
        self.close()

    def _dealloc_warn(self, _wrapper: object) -> None:
        """The wrappers of `io` call this when they are dropped, and then `close`."""
        if self._attempt:
            self._attempt.dropped = True

    def __del__(self) -> None:
        self._dealloc_warn(self)
        self.close()
