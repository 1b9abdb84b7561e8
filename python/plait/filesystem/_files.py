"""Open files."""

import contextlib
import io
from typing import Any, NamedTuple

from fsspec.spec import AbstractBufferedFile

from .. import _args, _native
from .._records import Stat
from .._saving import Attempt, SavedOnClose, warn_unsaved
from ..errors import ClosedError, Error, ExpiredError, IsDirectoryError
from ._base import Base
from ._listings import MISSING, describe

SMALL = 256 << 10
"""A file up to this long is fetched when it is opened."""


class Pin(NamedTuple):
    """Finds a file's version again."""

    cut: str
    identity: str


def _take(fs: Base, name: str, pin: Pin | None) -> tuple[Stat, Pin, bytes | _native.Version]:
    """The present version of a file, or the pinned one."""
    session, path = fs._locate(name)

    def at(cut: str | None) -> tuple[Stat, Pin, bytes | _native.Version]:
        with session.view(cut, fs._timeout) as view:
            stat, identity, source = view._reader().version(_args.path(path), SMALL)
            return stat, Pin(view.cut, identity), source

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

    def __init__(self, fs: Base, name: str, pin: Pin | None = None, **options: Any) -> None:
        stat, self._pin, self._source = _take(fs, name, pin)
        try:
            self._details, self._options = describe(stat, name), options
            super().__init__(fs, name, "rb", **{**options, "size": stat.size})
        except BaseException:
            self._source = b""
            raise

    def _fetch_range(self, start: int, end: int) -> bytes:
        if isinstance(self._source, _native.Version) and not self._source.is_ours():
            self._source = _take(self.fs, self.path, self._pin)[2]
        if isinstance(self._source, bytes):
            return self._source[start:end]
        return self._source.read(start, max(0, end - start))

    def readline(self, size: int | None = -1) -> bytes:
        start = self.tell()
        line: bytes = super().readline()[: None if size is None or size < 0 else size]
        self.seek(start + len(line))
        return line

    def readlines(self, hint: int = -1) -> list[bytes]:
        return io.IOBase.readlines(self, hint) if hint > 0 else io.BytesIO(self.read()).readlines()

    def close(self) -> None:
        super().close()
        self._source = b""

    def __reduce__(self) -> tuple[Any, ...]:
        return _reopen, (self.fs, self.path, self._pin, self.tell(), self._options)


def _reopen(fs: Base, name: str, pin: Pin, position: int, options: dict[str, Any]) -> ReadFile:
    file = ReadFile(fs, name, pin, **options)
    file.seek(position)
    return file


class WriteFile(SavedOnClose, AbstractBufferedFile):
    """Replaces the file atomically when it is closed or, in a transaction, committed."""

    _upload: _native.Upload | None = None
    _is_closed = True
    is_complete = False
    """It was closed after a good write."""
    was_dropped = False

    def __init__(self, fs: Base, name: str, mode: str, bits: int | None = None, **options: Any) -> None:
        self.session, path = fs._locate(name)
        is_new = mode == "xb"
        self.place = self.session._new_place(path) if is_new else self.session._place(path, "file")
        super().__init__(fs, name, mode, **options)
        attrs = _args.attrs("file", bits=bits)
        self._upload = self.session._upload(self.place.path, attrs, "refuse" if is_new else "narrow")
        self._attempt = Attempt(name)

    @property
    def closed(self) -> bool:
        if self._attempt:
            self._attempt.note_write()
        return self._is_closed

    @closed.setter
    def closed(self, value: bool) -> None:
        self._is_closed = value

    def write(self, data: Any) -> int:
        if self._attempt:
            self._attempt.note_write()
        return int(super().write(data))

    def _upload_chunk(self, final: bool = False) -> None:
        if self._upload is None:
            raise ClosedError("the file is closed")
        self._upload.write(self.buffer.getvalue())

    def _save(self) -> None:
        if not self.forced:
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

    _was_dropped = False

    def __init__(self, fs: Base, name: str, **options: Any) -> None:
        self._session, path = fs._locate(name)
        self._append, size = self._session._open_append(path)
        super().__init__(fs, name, "ab", **options)
        # As for a local file, the position starts at the end, which tells a writer to leave out its header.
        self.loc = size

    def flush(self, force: bool = False) -> None:
        if self.closed:
            raise ValueError("Flush on closed file")
        self.forced = force
        data = self.buffer.getvalue()
        self.buffer.seek(0)
        self.buffer.truncate()
        try:
            if data:
                self._append(data)
            if force:
                self.fs._settle(self._session)
        except Error as error:
            if not self._was_dropped:
                raise
            warn_unsaved(self.path, str(error))

    def _dealloc_warn(self, _wrapper: object) -> None:
        self._was_dropped = True

    def __del__(self) -> None:
        self._dealloc_warn(self)
        self.close()

    def __hash__(self) -> int:
        return id(self)
