"""Files that are open for appending."""

import os
from typing import Any

from .. import _args, _forks, _native
from .._intent import Intent
from .._saving import keep_and_tell, warn_unsaved
from .._streams import seek_target
from ..errors import EndedNoSpaceError, Error, NoSpaceError
from ._base import Base
from ._outputs import ReadsToo

_ALL = (1 << 63) - 1


class AppendFile(ReadsToo):
    """Makes one append, which followers see at once, of each flush and of each full block."""

    _held: _native.Output | None = None
    """The bytes that are not sent yet. If it is let go of, it keeps them for `plait lost`."""
    _held_size = 0
    _was_dropped = _is_unsettled = _is_sending = _is_closing = False
    _is_in_doubt = False
    """An append has ended with an error after which it may or may not take effect."""
    _debt: int | None = None
    """For the bytes that nobody has tried to send. Not every file that is left open is finalised."""
    is_compressed = False
    """A compressor cannot repeat a write, so refused bytes are kept for the next `send_full_block`."""

    def __init__(self, fs: Base, name: str, mode: str, **options: Any) -> None:
        self._lock = _forks.Lock()
        self._session, path = fs._locate(name)
        self._place, self._append, size = self._session._open_append(path)
        super().__init__(fs, name, "ab", **options)
        # As for a local file, the position starts at the end, which tells a writer to leave out its header.
        self.mode, self.loc, self._end = mode, size, size

    def writable(self) -> bool:
        return not self.closed

    def seekable(self) -> bool:
        return self.readable() or Intent.is_asked_by_text_wrapper()

    def seek(self, loc: int, whence: int = os.SEEK_SET) -> int:
        """It moves only reads. Without them it refuses, so that `zipfile` and its like write in order."""
        with self._lock():
            self._check_readable()
            if whence == os.SEEK_END:
                self.flush()
                self._end = self.fs.size(self.path)
            self.loc = seek_target(loc, whence, self.loc, self._end)
            return int(self.loc)

    def read(self, length: int | None = -1) -> bytes:
        with self._lock():
            self._check_readable()
            self.flush()
            end = None if length is None or length < 0 else self.loc + length
            data: bytes = self.fs.cat_file(self.path, self.loc, end)
            self.loc += len(data)
            return data

    def _buffer(self) -> _native.Output:
        if self._held is None:
            upload = self._session._upload(self._place, _args.attrs("file"), "refuse")
            self._held = _native.Output(upload, is_readable=True, buffer=_ALL)
        return self._held

    def write(self, data: Any) -> int:
        with self._lock():
            if self.closed:
                raise ValueError("I/O operation on closed file.")
            self._check_sure()
            before, chunk = self._held_size, _args.any_data(data)
            if chunk:
                self._held_size += len(chunk)
                self._buffer().write(chunk)
                self._owe()
            try:
                self.send_full_block()
            except NoSpaceError:
                if self._is_in_doubt or not self.is_compressed:
                    # A write that is refused has changed nothing, and the caller may repeat it.
                    self._buffer().truncate(self._buffer().seek(before))
                    self._held_size = before
                    raise
                self._owe()
            self.loc = self._end = self._end + len(chunk)
            return len(chunk)

    def _owe(self) -> None:
        if self._debt is None:
            self._debt = _native.owe(repr(self.path))

    def _settle_debt(self) -> None:
        if self._debt is not None:
            _native.settle(self._debt)
            self._debt = None

    def send_full_block(self) -> None:
        with self._lock():
            self._check_sure()
            if self._held_size >= self.blocksize and not self.closed:
                self._send()

    def _check_sure(self) -> None:
        if self._is_in_doubt and not self._is_sending:
            raise Error(f"an earlier append to {self.path!r} failed, and may be missing; open the file again")

    def _send(self) -> None:
        # A signal handler may write while this waits. Its bytes go next.
        while self._held and self._held.size() and not self._is_sending:
            full = self._held
            try:
                self._is_sending = self._is_in_doubt = self._is_unsettled = True
                self._held, self._held_size = None, 0
                self._append(_take(full))
                self._is_in_doubt = False
                full.discard()
            except BaseException as error:
                if self._held and self._held is not full:
                    full.write(_take(self._held))
                    self._held.discard()
                self._held, self._held_size = full, full.size()
                if isinstance(error, NoSpaceError) and not isinstance(error, EndedNoSpaceError):
                    self._is_in_doubt = False
                raise
            finally:
                self._is_sending = False
                self._settle_debt()

    def flush(self, force: bool = False) -> None:
        with self._lock():
            if self.closed:
                raise ValueError("Flush on closed file")
            try:
                # An exception that is on its way has told the caller already.
                if self._is_in_doubt and Intent.is_exception_passing():
                    return
                self._check_sure()
                self._send()
                if self._is_closing:
                    # The end of the appender tells other sites that the file is whole.
                    self._append = _refuse
                if force or self._is_unsettled:
                    self.fs._settle(self._session)
                    self._is_unsettled = False
            except Error as error:
                if not self._was_dropped:
                    raise
                warn_unsaved(self.path, str(error))

    def close(self) -> None:
        with self._lock():
            try:
                self._is_closing = True
                super().close()
            finally:
                self._append = _refuse
                held, self._held = self._held, None
                if held:
                    warn = "an append failed" + ", and may or may not show" * self._is_in_doubt
                    if (told := keep_and_tell(held.keep, warn)) != warn:
                        warn_unsaved(self.path, told, fails_process=False)

    def _dealloc_warn(self, _wrapper: object) -> None:
        self._was_dropped = True

    def __del__(self) -> None:
        self._dealloc_warn(self)
        self.close()


def _take(buffer: _native.Output) -> bytes:
    buffer.seek(0)
    return buffer.read(_ALL)


def _refuse(_: bytes) -> None:
    raise ValueError("I/O operation on closed file.")
