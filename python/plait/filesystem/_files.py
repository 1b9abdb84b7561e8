"""Open files."""

import contextlib
import io
from typing import Any, NamedTuple

from fsspec.spec import AbstractBufferedFile

from .. import _args, _forks, _native
from .._handlers import at_hand
from .._link import Link
from .._reading import View
from .._records import Stat
from .._saving import Attempt, SavedOnClose, passes_for_seekable, warn_unsaved, watched
from ..errors import EndedNoSpaceError, Error, ExpiredError, IsDirectoryError, NoSpaceError, QuotaError
from ._base import Base
from ._listings import MISSING, describe

SMALL = 256 << 10
"""A file up to this long is fetched when it is opened."""


class Pin(NamedTuple):
    """Finds a file's version again."""

    cut: str
    identity: str
    carried: tuple[Stat, bytes] | None = None
    """The version itself, where no lease keeps it."""


def _take_at(view: View, path: str) -> tuple[Stat, Pin, bytes | _native.Version]:
    stat, identity, source = view._reader().version(_args.path(path), SMALL)
    return stat, Pin(view.cut, identity), source


def _take(fs: Base, name: str, pin: Pin | None) -> tuple[Stat, Pin, bytes | _native.Version]:
    """The present version of a file, or the pinned one."""
    if pin and pin.carried:
        return pin.carried[0], pin._replace(carried=None), pin.carried[1]
    session, path = fs._locate(name)

    def at(cut: str | None) -> tuple[Stat, Pin, bytes | _native.Version]:
        with session.view(cut, fs._timeout) as view:
            return _take_at(view, path)

    try:
        return at(pin.cut if pin else None)
    except ExpiredError:
        # The present view will do if the file has the same bytes there.
        with contextlib.suppress(*MISSING, IsDirectoryError):
            if pin and (present := at(None))[1].identity == pin.identity:
                return present
        raise


class ReadFile(AbstractBufferedFile):
    """Reads the file as it was when it was opened, also in a process that unpickles it."""

    _source: bytes | _native.Version = b""
    _hold: _native.Hold | None = None

    def __init__(
        self, fs: Base, name: str, pin: Pin | None = None, view: View | None = None, **options: Any
    ) -> None:
        self._lock = _forks.Lock()
        stat, self._pin, self._source = _take_at(view, fs._split(name)[1]) if view else _take(fs, name, pin)
        try:
            self._stat = stat
            self._details, self._options = describe(stat, name), options
            super().__init__(fs, name, "rb", **{**options, "size": stat.size})
        except BaseException:
            self._source = b""
            raise
        # A snapshot needs no lease.
        if isinstance(self._source, _native.Version) and "@" not in (container := fs._split(name)[0]):
            self._link = fs.session(container)._link
            _forks.keep_in_children(self)

    def _inherit(self) -> tuple[Link, _native.Hold] | None:
        if isinstance(self._source, bytes) or not (cut := self._source.cut()):
            return None
        self._hold = _native.Hold(cut, self._source)
        return self._link, self._hold

    def _lease_again(self) -> None:
        with self._lock():
            source = self._source
            if isinstance(source, _native.Version) and not source.is_ours() and (cut := source.cut()):
                self._source = _take(self.fs, self.path, self._pin._replace(cut=cut))[2]
                self._hold = None

    def read(self, length: int | None = -1) -> bytes:
        with self._lock():
            return bytes(super().read(length))

    def _fetch_range(self, start: int, end: int) -> bytes:
        self._lease_again()
        if isinstance(self._source, bytes):
            return self._source[start:end]
        return self._source.read(start, max(0, end - start))

    def readline(self, size: int | None = -1) -> bytes:
        with self._lock():
            start = self.tell()
            line: bytes = super().readline()[: None if size is None or size < 0 else size]
            self.seek(start + len(line))
            return line

    def readlines(self, hint: int = -1) -> list[bytes]:
        return io.IOBase.readlines(self, hint) if hint > 0 else io.BytesIO(self.read()).readlines()

    def close(self) -> None:
        with self._lock():
            super().close()
            self._source, self._hold = b"", None
        _forks.release(self)

    def __reduce__(self) -> tuple[Any, ...]:
        pin, source = self._pin, self._source
        if isinstance(source, _native.Version) and (cut := source.cut()):
            pin = pin._replace(cut=cut)
        elif not self.closed:
            pin = pin._replace(carried=(self._stat, self._fetch_range(0, self.size)))
        return _reopen, (self.fs, self.path, pin, self.tell(), self._options)


def _reopen(fs: Base, name: str, pin: Pin, position: int, options: dict[str, Any]) -> ReadFile:
    file = ReadFile(fs, name, pin, **options)
    file.seek(position)
    return file


class WriteFile(SavedOnClose, AbstractBufferedFile):
    """Replaces the file atomically when it is closed or, in a transaction, committed."""

    _upload: _native.Upload | None = None
    buffer: io.BytesIO
    _is_closed = True
    is_complete = False
    """It was closed after a good write."""
    was_dropped = False

    def __init__(self, fs: Base, name: str, mode: str, bits: int | None = None, **options: Any) -> None:
        self._lock = _forks.Lock()
        self.session, path = fs._locate(name)
        is_new = mode == "xb"
        self.place = self.session._new_place(path) if is_new else self.session._place(path, "file")
        super().__init__(fs, name, mode, **options)
        attrs = _args.attrs("file", bits=bits)
        self._upload = self.session._upload(self.place.path, attrs, "refuse" if is_new else "narrow")
        self._attempt = Attempt(name)

    @property
    @watched
    def closed(self) -> bool:
        if self._attempt:
            self._attempt.note_look()
        return self._is_closed

    @closed.setter
    def closed(self, value: bool) -> None:
        self._is_closed = value

    def seekable(self) -> bool:
        return passes_for_seekable()

    @watched
    def write(self, data: Any) -> int:
        with self._lock():
            if self._is_closed or self.forced:
                raise ValueError("I/O operation on closed file.")
            self._check_whole()
            if self._attempt:
                self._attempt.check_process()
                self._attempt.note_write()
            count = self.buffer.write(_args.contiguous(data))
            self.loc += count
            if self.buffer.tell() >= self.blocksize:
                self.flush()
            return count

    @watched
    def flush(self, force: bool = False) -> None:
        with self._lock():
            if self._is_closed or self._upload is None:
                raise ValueError("Flush on closed file")
            self.forced |= force
            if force or self.buffer.tell() >= self.blocksize:
                # A signal handler may write while this waits.
                full, self.buffer = self.buffer, io.BytesIO()
                self._upload.write(full.getvalue())

    def _save(self) -> None:
        self.flush(force=True)
        self.is_complete = True
        if self.autocommit:
            self.commit()

    def _dealloc_warn(self, wrapper: object) -> None:
        self.was_dropped = not self.closed
        super()._dealloc_warn(wrapper)

    def _release(self) -> None:
        self.closed = True
        if not self.is_complete or self.autocommit:
            self._upload = None

    def commit(self) -> None:
        if not self.closed and not self.is_complete:
            self.close()
        if self._upload is None:
            return
        try:
            self._upload.commit()
        finally:
            self._upload = None
        self.fs._settle(self.session)

    def discard(self) -> None:
        self.is_complete = False
        super().discard()

    def __hash__(self) -> int:
        return id(self)


class AppendFile(AbstractBufferedFile):
    """Makes one append, which followers see at once, of each flush and of each full block."""

    buffer: io.BytesIO
    _was_dropped = _is_unsettled = False
    _is_in_doubt = False
    """An append has ended with an error after which it may or may not take effect."""
    _debt: int | None = None
    """For the bytes that nobody has tried to send. Not every file that is left open is finalised."""
    is_compressed = False
    """A compressor cannot repeat a write, so refused bytes are kept for the next `send_full_block`."""

    def __init__(self, fs: Base, name: str, **options: Any) -> None:
        self._lock = _forks.Lock()
        self._session, path = fs._locate(name)
        self._append, size = self._session._open_append(path)
        super().__init__(fs, name, "ab", **options)
        # As for a local file, the position starts at the end, which tells a writer to leave out its header.
        self.loc = size
        self._is_sending = False

    def seekable(self) -> bool:
        return passes_for_seekable()

    def write(self, data: Any) -> int:
        with self._lock():
            if self.closed:
                raise ValueError("I/O operation on closed file.")
            self._check_sure()
            held = self.buffer.tell()
            count = self.buffer.write(_args.contiguous(data))
            if count:
                self._owe()
            try:
                self.send_full_block()
            except (NoSpaceError, QuotaError):
                if self._is_in_doubt or not self.is_compressed:
                    # A write that is refused has changed nothing, and the caller may repeat it.
                    self.buffer.truncate(self.buffer.seek(held))
                    raise
                self._owe()
            self.loc += count
            return count

    def _owe(self) -> None:
        if self._debt is None:
            self._debt = _native.owe(repr(self.path))

    def send_full_block(self) -> None:
        with self._lock():
            self._check_sure()
            if not self.closed and self.buffer.tell() >= self.blocksize:
                self._send()

    def _check_sure(self) -> None:
        if self._is_in_doubt and not self._is_sending:
            raise Error(f"an earlier append to {self.path!r} failed, and may be missing; open the file again")

    def _send(self) -> None:
        # A signal handler may write while this waits. Its bytes go next.
        while self.buffer.tell() and not self._is_sending:
            try:
                self._is_sending = self._is_in_doubt = self._is_unsettled = True
                full, self.buffer = self.buffer, io.BytesIO()
                self._append(full.getvalue())
                self._is_in_doubt = False
            except (NoSpaceError, QuotaError) as error:
                if not isinstance(error, EndedNoSpaceError):
                    full.write(self.buffer.getvalue())
                    self.buffer, self._is_in_doubt = full, False
                raise
            finally:
                self._is_sending = False
                if self._debt is not None:
                    _native.settle(self._debt)
                    self._debt = None

    def flush(self, force: bool = False) -> None:
        with self._lock():
            if self.closed:
                raise ValueError("Flush on closed file")
            try:
                # An exception that is on its way has told the caller already.
                if self._is_in_doubt and (failure := at_hand()) and failure.is_passing:
                    return
                self._check_sure()
                self._send()
                if force or self._is_unsettled:
                    self.fs._settle(self._session)
                    self._is_unsettled = False
            except Error as error:
                if not self._was_dropped:
                    raise
                warn_unsaved(self.path, str(error))

    def close(self) -> None:
        with self._lock():
            super().close()

    def _dealloc_warn(self, _wrapper: object) -> None:
        self._was_dropped = True

    def __del__(self) -> None:
        self._dealloc_warn(self)
        self.close()

    def __hash__(self) -> int:
        return id(self)
