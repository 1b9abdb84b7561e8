"""Tells the close that ends a good write from the one that cleans up after a failure.

Text wrappers, compressors, `fsspec.open` and pandas all close a file without saying that an exception is
on its way, and so do finalisers.
"""

import sys
import warnings
from types import FrameType

from ._handlers import brings_data, is_passing, will_raise
from .errors import Error, LocalError


def _finaliser() -> int | None:
    """Identifies the `__del__` call that the caller is part of."""
    frame: FrameType | None = sys._getframe()
    while frame and frame.f_code.co_name != "__del__":
        frame = frame.f_back
    return id(frame) if frame else None


def warn_unsaved(name: str, why: str) -> None:
    """For a finaliser, which has nobody to raise to."""
    warnings.warn(f"the write to {name!r} was not saved: {why}", RuntimeWarning, stacklevel=2)


def check_metadata(lost: str | None, may_lose: bool) -> None:
    """Ends a copy, which says what it has `lost` on the way."""
    if lost and not may_lose:
        raise LocalError(f"{lost}; all else was copied, and lose_metadata=True accepts that")


class Attempt:
    """One atomic write, from its opening to its close."""

    def __init__(self, name: str) -> None:
        self._name = name
        # Clean-up code may make a whole write of its own.
        error = sys.exception()
        self._failure, self._finaliser = error if error and is_passing(error) else None, _finaliser()
        self._written_during = error
        self.dropped = False

    def note_write(self) -> None:
        """For `write`, and for `closed`, which the wrappers of `io` read at each write that they buffer."""
        error = sys.exception()
        if error and error is not self._written_during and brings_data(sys._getframe(2), error):
            self._written_during = error

    def is_good(self) -> bool:
        """Whether a close by the caller should save the write. If not, it has said why."""
        if self.dropped or _finaliser() not in (None, self._finaliser):
            warn_unsaved(self._name, "the file was dropped without close()")
            return False
        error = sys.exception()
        if error is None or error is self._failure:
            return True
        if not is_passing(error):
            if error is self._written_during:
                return True
            if not will_raise(error):
                if isinstance(error, StopIteration | StopAsyncIteration):
                    return True
                raise Error(
                    f"the write to {self._name!r} was not saved, since {type(error).__name__} cut it short; "
                    "if it is whole, close the file after the except block"
                )
        self.fail(error)
        return False

    def fail(self, cause: BaseException) -> None:
        """Makes the loss known, also where `cause` would pass for success."""
        message = f"the write to {self._name!r} was cut short, and was not saved"
        if isinstance(cause, GeneratorExit) or (isinstance(cause, SystemExit) and not cause.code):
            raise Error(message)
        cause.add_note(message)


class SavedOnClose:
    """For a file object that is saved by a deliberate close, and by nothing else."""

    _attempt: Attempt | None = None

    def _save(self) -> None:
        raise NotImplementedError

    def _release(self) -> None:
        """Closes the file, whether or not it was saved."""
        raise NotImplementedError

    def close(self) -> None:
        """Saves the file, unless an exception has cut the write short."""
        attempt, self._attempt = self._attempt, None
        try:
            if attempt and attempt.is_good():
                self._save()
        finally:
            self._release()

    def discard(self) -> None:
        """Closes the file, and leaves the old one as it was."""
        self._attempt = None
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
