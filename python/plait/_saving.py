"""How a file that is open for writing ends. It is saved, or the program is told and its bytes are kept."""

import contextlib
import copy
import os
import sys
import warnings
from collections import defaultdict
from collections.abc import Callable, Iterator
from typing import Any, TypeVar, cast

from . import _deferral, _native
from ._forks import Lock
from ._intent import Intent
from .errors import Error, ExistsError, LocalError

Method = TypeVar("Method", bound=Callable[..., object])

_unseen: dict[str, list[int]] = defaultdict(list)
"""The debts of each name that was not saved, with nobody to raise to."""


def watched(method: Method) -> Method:
    """For a method that loses bytes if it is cut short.

    If that happens under the `close` of a wrapper of `io`, that hides the exception while it closes the file.
    """
    return cast(Method, _native.Watched(method))


def warn_unsaved(name: str, why: str, fails_process: bool = True) -> None:
    """With `fails_process`, the process does not exit with 0 unless it saves `name` later."""
    if fails_process:
        _unseen[name].append(_native.owe(repr(name)))
    try:
        # Without a registry, Python shows it also if it has shown the same text before.
        warnings.warn_explicit(f"the write to {name!r} was not saved: {why}", RuntimeWarning, "plait", 0)
    except RuntimeWarning as warning:  # It must not take the place of an exception that is on its way.
        print(f"plait: {warning}", file=sys.stderr)


def keep_and_tell(keep: Callable[[str], bool | None], why: str) -> str:
    """Calls `keep`, and adds to `why` what became of the bytes."""
    try:
        is_kept = keep(why)
    except Exception as error:  # The program must hear of the file whatever happens.
        return f"{why}. Not all of its bytes could be kept at the site: {error}"
    if is_kept is None:
        return f"{why}. Its bytes are on their way to `plait lost`"
    return f"{why}. `plait lost` has its bytes" if is_kept else why


@contextlib.contextmanager
def closed_on_failure(file: Any) -> Iterator[None]:
    """Goes around the making of a wrapper. If that fails, the caller never gets a file to close."""
    try:
        yield
    except BaseException:
        # fsspec gives every file a `discard`, which does nothing in one that is read or appended to.
        getattr(file, "discard", file.close)()
        file.close()
        raise


def check_metadata(lost: str | None, may_lose: bool) -> None:
    """Ends a copy, which says what it has `lost` on the way."""
    if lost and not may_lose:
        raise LocalError(f"{lost}; all else was copied, and lose_metadata=True accepts that")


class SavedOnClose:
    """For a file object that replaces another only at a deliberate close."""

    _intent: Intent | None = None
    """Until the write has ended."""
    _lock = Lock()
    _cut: BaseException | None = None
    """What ended a `watched` method."""
    _was_dropped = False
    _on_failed_close: Callable[[BaseException], None] = staticmethod(lambda _: None)

    def _begin(self, name: str) -> None:
        self._name, self._pid = name, os.getpid()
        # Not every file that is left open is finalised.
        self._debt = _native.owe(repr(name))
        self._intent = Intent()

    def _save(self) -> None:
        raise NotImplementedError

    def _save_if_new(self) -> bool:
        """For a file that was dropped unclosed, and so may replace nothing."""
        return False

    def _keep(self, why: str) -> bool | None:
        """Keeps the bytes for `plait lost`, and returns what `_native.Output.keep` does."""
        raise NotImplementedError

    def _release(self) -> None:
        """Closes the file, whether or not it was saved."""
        raise NotImplementedError

    def _is_changed(self) -> bool:
        return True

    def _check_whole(self) -> None:
        if self._cut and not isinstance(self._cut, Exception):
            # No error may take the place of a Ctrl-C. `ExitStack` loops for ever if it gets one twice.
            raise copy.copy(self._cut)
        if self._cut:
            raise Error("an earlier write to this file was cut short, so it is not saved") from self._cut

    @Intent.across_threads
    def close(self) -> None:
        """Saves the file, unless an exception has cut the write short."""
        self._end()

    def _end(self, failure: Intent.Verdict | None = None) -> None:
        with self._lock():
            intent, self._intent = self._intent, None
            try:
                if intent and self._pid != os.getpid():  # It is the parent's to report.
                    if not failure and intent.judge(self._was_dropped).kind == "whole":
                        self._save()
                elif intent and (self._cut or self._is_changed()):
                    verdict = failure or intent.judge(self._was_dropped)
                    waits = verdict.kind == "whole" and intent.awaits_status()
                    with _deferral.deferring() if waits else contextlib.nullcontext():
                        self._act_on(verdict)
            except BaseException as error:
                self._on_failed_close(error)
                if self._was_dropped:  # Nobody sees what a finaliser raises, so the debt stays.
                    intent = None
                raise
            finally:
                if intent:
                    _native.settle(self._debt)
                self._release()
                self._cut = None

    def _act_on(self, verdict: Intent.Verdict) -> None:
        if verdict.kind == "whole":
            self._save_or_keep()
            return
        why, cause = verdict.why, verdict.cause
        if verdict.kind == "released" and not self._cut:
            try:
                if self._save_if_new():
                    warnings.warn(f"{self._name!r} was saved, but {why}", ResourceWarning, stacklevel=2)
                    return
            except ExistsError:
                why += ", and may not replace another"
            except Error as error:
                why += f", and saving it failed: {error}"
        why = keep_and_tell(self._keep, why)
        if verdict.kind == "refused":
            if not Intent.can_raise():
                warn_unsaved(self._name, why)
            refusal = Error(f"the write to {self._name!r} was not saved, since {why}")
            if cause is not None:
                raise refusal from cause
            raise refusal
        warn_unsaved(self._name, why, fails_process=cause is None or verdict.may_go_unseen)
        message = f"the write to {self._name!r} was cut short, and was not saved"
        # These would pass for success.
        ends = GeneratorExit | StopIteration | StopAsyncIteration
        if isinstance(cause, ends) or (isinstance(cause, SystemExit) and not cause.code):
            raise Error(message)
        if cause is not None:
            cause.add_note(message)

    def _save_or_keep(self) -> None:
        try:
            self._check_whole()
            self._save()
        except BaseException as error:
            why = keep_and_tell(self._keep, f"saving it failed: {str(error) or type(error).__name__}")
            error.add_note(f"{self._name!r}: {why}")
            if not Intent.can_raise():
                warn_unsaved(self._name, why)
            raise
        for debt in _unseen.pop(self._name, ()):
            _native.settle(debt)

    def _forget(self) -> None:
        """Ends the write, with no word to the program."""
        intent, self._intent = self._intent, None
        if intent:
            _native.settle(self._debt)

    def discard(self) -> None:
        """Closes the file, and leaves the old one as it was. The bytes are not kept."""
        with self._lock():
            self._forget()
            self._release()

    def __exit__(self, kind: object, error: BaseException | None, trace: object) -> None:
        if error is None:
            self.close()
        else:
            self._end(Intent.of_failure(error))

    def _dealloc_warn(self, _wrapper: object) -> None:
        """The wrappers of `io` call this when they are dropped, and then `close`."""
        self._was_dropped |= self._intent is not None

    def __del__(self) -> None:
        self._dealloc_warn(self)
        self.close()
