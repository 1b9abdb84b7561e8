"""Tells the close that ends a good write from the one that cleans up after a failure.

Text wrappers, compressors, `fsspec.open` and pandas all close a file without saying that an exception is
on its way, and so do finalisers.
"""

import dis
import itertools
import sys
import warnings
from types import FrameType

from .errors import Error, LocalError

_ENDS_HANDLER = {"POP_EXCEPT", "RAISE_VARARGS"}
_ALWAYS_JUMPS = {"JUMP_FORWARD", "JUMP_BACKWARD", "JUMP_BACKWARD_NO_INTERRUPT"}


def _only_closes(code: list[dis.Instruction]) -> bool:
    """Whether the last handler in `code` has called nothing but `close`, and so has written nothing."""
    handler = list(itertools.takewhile(lambda step: step.opname != "PUSH_EXC_INFO", reversed(code)))
    calls = sum(step.opname.startswith("CALL") for step in handler)
    return sum(step.argval == "close" for step in handler) >= max(calls, 1)


def _passes_on(frame: FrameType) -> bool:
    """Whether a frame only cleans up: in `with`, `finally`, or an `except` that closes and raises."""
    if not frame.f_code.co_exceptiontable:
        return True  # It stands in for compiled code.
    code = list(dis.get_instructions(frame.f_code))
    index = {step.offset: number for number, step in enumerate(code)}
    ahead, seen = [sum(step.offset <= frame.f_lasti for step in code) - 1], set()
    exits = {"RERAISE", "RAISE_VARARGS"} if _only_closes(code[: ahead[0] + 1]) else {"RERAISE"}
    while ahead:
        if (at := ahead.pop()) in seen or at == len(code):
            continue
        seen.add(at)
        step = code[at]
        if step.opname in exits:
            return True
        if step.opcode in dis.hasjrel:
            ahead.append(index[step.argval])
        if step.opname not in _ENDS_HANDLER | _ALWAYS_JUMPS:
            ahead.append(at + 1)
    return False


def _failure() -> BaseException | None:
    """The exception that the caller is cleaning up after, unless an `except` block has caught it."""
    error = sys.exception()
    return error if error and error.__traceback__ and _passes_on(error.__traceback__.tb_frame) else None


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
        self._failure, self._finaliser = _failure(), _finaliser()
        self.dropped = False

    def is_good(self) -> bool:
        """Whether a close by the caller should save the write. If not, it has said why."""
        if self.dropped or _finaliser() not in (None, self._finaliser):
            warn_unsaved(self._name, "the file was dropped without close()")
            return False
        failure = _failure()
        if failure is None or failure is self._failure:
            return True
        self.fail(failure)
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
        """Saves the file, unless an exception is passing through the `with` or `finally` that closes it."""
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
