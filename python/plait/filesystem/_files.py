"""Files that are open for reading."""

import contextlib
import io
from typing import Any, NamedTuple, Self

from fsspec.spec import AbstractBufferedFile

from .. import _args, _forks, _native
from .._link import Link
from .._reading import View
from .._records import Stat
from ..errors import ExpiredError, IsDirectoryError
from ._base import Base
from ._listings import MISSING, describe
from ._whole import until_whole

SMALL = 256 << 10
"""A file up to this long is fetched when it is opened."""


class Pin(NamedTuple):
    """Finds a file's version again."""

    cut: str
    identity: str
    path: str
    """Free of links, which may lead elsewhere at a later cut."""
    carried: tuple[Stat, bytes] | None = None
    """The version itself, where no lease keeps it."""


def _take_at(view: View, path: str) -> tuple[Stat, Pin, bytes | _native.Version]:
    stat, identity, source = view._reader().version(_args.path(path), SMALL)
    return stat, Pin(view.cut, identity, stat.path), source


def _take(fs: Base, name: str, pin: Pin | None) -> tuple[Stat, Pin, bytes | _native.Version]:
    """The present version of a file, or the pinned one."""
    if pin and pin.carried:
        return pin.carried[0], pin._replace(carried=None), pin.carried[1]
    if pin:
        return _take_anew(fs, name, pin, None)
    return until_whole(lambda asked: _take_anew(fs, name, None, asked))


def _take_anew(
    fs: Base, name: str, pin: Pin | None, asked: _native.Asked | None
) -> tuple[Stat, Pin, bytes | _native.Version]:
    if not pin and not fs._call:
        container, path = fs._split(name)
        with (
            contextlib.suppress(ExpiredError),
            fs._sessions.on(container)._present_view(path, fs._timeout) as view,
        ):
            return _take_at(view._asking(asked), path)
    session, path = fs._locate(name)

    def at(cut: str | None) -> tuple[Stat, Pin, bytes | _native.Version]:
        with session.view(cut, fs._timeout) as view:
            return _take_at(view._asking(asked), pin.path if pin else path)

    try:
        return at(pin.cut if pin else None)
    except ExpiredError:
        # The present view will do if the file has the same bytes there.
        with contextlib.suppress(*MISSING, IsDirectoryError):
            if pin and (present := at(None))[1].identity == pin.identity:
                return present
        raise


class CachedCopy(io.BufferedReader):
    """A cache's local copy of a file."""

    original: str
    """The file's name. Archives take their compression from it."""

    def __enter__(self) -> Self:
        """As with fsspec's own files, `with` may close it a second time."""
        return self


class ReadFile(AbstractBufferedFile):
    """Reads the file as it was when it was opened, also in a process that unpickles it."""

    _source: bytes | _native.Version = b""
    _hold: _native.Hold | None = None
    loc: int

    def __init__(
        self, fs: Base, name: str, pin: Pin | None = None, view: View | None = None, **options: Any
    ) -> None:
        self._lock = _forks.Lock()
        if not (view or pin):
            view = fs._shared_view(fs._split(name)[0])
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
            end = self.size if length is None or length < 0 else min(self.size, self.loc + int(length))
            if self.closed or end - self.loc < self.blocksize or self.cache.name != "readahead":
                return bytes(super().read(length))
            # That cache would only copy so long a read.
            data, self.loc = self._fetch_range(self.loc, end), end
            return data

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
