"""Open files."""

import errno
import io
from typing import Any

from fsspec.spec import AbstractBufferedFile

from .. import _args, _native
from .._saving import Attempt, SavedOnClose, warn_unsaved
from ..errors import ClosedError, Error, _from_errno
from ._base import Base
from ._listings import describe

SMALL = 256 << 10
"""A file up to this long is fetched when it is opened, and then holds back no freeing."""


class ReadFile(AbstractBufferedFile):
    """Reads the file as it was when it was opened, also in a process that unpickles it."""

    def __init__(self, fs: Base, name: str, cut: str | None = None, **options: Any) -> None:
        session, path = fs._locate(name)
        self._view = session.view(cut, fs._timeout)
        try:
            stat = self._view.stat(path, follow_symlinks=True)
            if stat.is_dir:
                raise _from_errno(errno.EISDIR, path)
            self._path, self._details, self._options = stat.path, describe(stat, name), options
            super().__init__(fs, name, "rb", **{**options, "size": stat.size})
            self._cut, self._whole = self._view.cut, None
            if stat.size <= SMALL:
                self._whole = self._view.get(stat.path)
                self._view.close()
        except BaseException:
            self._view.close()
            raise

    def _fetch_range(self, start: int, end: int) -> bytes:
        if self._whole is not None:
            return self._whole[start:end]
        return self._view.get(self._path, start, max(0, end - start))

    def readline(self, size: int | None = -1) -> bytes:
        start = self.tell()
        line: bytes = super().readline()[: None if size is None or size < 0 else size]
        self.seek(start + len(line))
        return line

    def readlines(self, hint: int = -1) -> list[bytes]:
        return io.IOBase.readlines(self, hint) if hint > 0 else io.BytesIO(self.read()).readlines()

    def close(self) -> None:
        super().close()
        self._view.close()

    def __reduce__(self) -> tuple[Any, ...]:
        return _reopen, (self.fs, self.path, self._cut, self.tell(), self._options)


def _reopen(fs: Base, name: str, cut: str, position: int, options: dict[str, Any]) -> ReadFile:
    file = ReadFile(fs, name, cut, **options)
    file.seek(position)
    return file


class WriteFile(SavedOnClose, AbstractBufferedFile):
    """Replaces the file atomically when it is closed or, in a transaction, committed."""

    _upload: _native.Upload | None = None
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
