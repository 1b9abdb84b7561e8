"""Files that become one atomic write."""

import errno
import io
import operator
import os
from typing import Any

from . import _args, _deferral, _native
from ._forks import Lock
from ._saving import SavedOnClose, warn_unsaved, watched
from .errors import ClosedError, InvalidError, LocalError

_FURTHEST = (1 << 63) - 1


def seek_target(offset: int, whence: int, position: int, size: int) -> int:
    starts = {os.SEEK_SET: 0, os.SEEK_CUR: position, os.SEEK_END: size}
    if whence not in starts:
        raise InvalidError(f"whence must be 0, 1 or 2, not {whence!r}")
    if not 0 <= (target := starts[whence] + operator.index(offset)) <= _FURTHEST:
        # An `OSError`, as from a local file. `zipfile` takes it for a file that is too short.
        raise LocalError(errno.EINVAL, f"a file has no position {target}")
    return target


class OutputFile(SavedOnClose):
    """Writes, seeks and truncates as a local file does."""

    _output: _native.Output | None = None
    """If it is let go of unsaved, it keeps its bytes."""
    _is_closed = True

    def _open(self, output: _native.Output, name: str) -> None:
        self._lock, self._output, self._is_closed = Lock(), output, False
        self._begin(name)

    def _opened(self) -> _native.Output:
        if self._is_closed or self._output is None:
            raise ClosedError("I/O operation on closed file.")
        return self._output

    @property
    @watched
    def closed(self) -> bool:
        if self._intent:
            self._intent.note_look()
        return self._is_closed

    def writable(self) -> bool:
        return not self._is_closed

    def seekable(self) -> bool:
        return not self._is_closed

    @watched
    def write(self, data: Any, /) -> int:
        with self._lock():
            output = self._opened()
            self._check_whole()
            if self._intent:
                self._intent.note_write()
            output.write(chunk := _args.any_data(data))
            return len(chunk)

    def flush(self, force: bool = False) -> None:
        """Nothing shows before the close."""
        self._opened()

    def tell(self) -> int:
        return self._opened().tell()

    def seek(self, offset: int, whence: int = os.SEEK_SET, /) -> int:
        with self._lock():
            output = self._opened()
            return output.seek(seek_target(offset, whence, output.tell(), output.size()))

    def truncate(self, size: int | None = None, /) -> int:
        with self._lock():
            output = self._opened()
            output.truncate(size := output.tell() if size is None else seek_target(size, os.SEEK_SET, 0, 0))
            return size

    def _keep(self, why: str) -> bool | None:
        return self._output.keep(why) if self._output else False

    def _release(self) -> None:
        self._output, self._is_closed = None, True

    def discard(self) -> None:
        with self._lock():
            if self._output:
                self._output.discard()
            super().discard()

    def __del__(self) -> None:
        intent = self._intent
        if intent and self._pid == os.getpid() and (verdict := intent.judge(True)).kind == "collected":
            # It stays open for its wrappers' last bytes.
            self._forget()
            if self._is_changed():
                warn_unsaved(self._name, f"{verdict.why}. Any bytes go to `plait lost`")
        else:
            super().__del__()


class Writer(OutputFile, io.BufferedIOBase):
    """A file object whose bytes, however many, become one atomic write when it is closed.

    Nothing is written if its `with` block or a wrapper's raises, or if it is dropped without `close()`.
    It then warns, and `plait lost` has its bytes.
    """

    def __init__(self, upload: _native.Upload, name: str) -> None:
        self._open(_native.Output(upload, is_readable=False, buffer=0), name)

    def _save(self) -> None:
        _deferral.commit(self._opened(), is_new=False, is_claimed=False)
