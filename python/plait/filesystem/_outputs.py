"""Files that replace what has their path when they are closed."""

import contextlib
import io
from typing import Any

from fsspec.spec import AbstractBufferedFile

from .. import _args, _deferral, _native
from .._records import decode
from .._streams import OutputFile
from ..errors import StaleError
from ._base import Base
from ._whole import until_whole


class ReadsToo(AbstractBufferedFile):
    """A file that is written and, with `+` in its mode, read."""

    def readable(self) -> bool:
        return "+" in self.mode and not self.closed

    def readline(self, size: int | None = -1) -> bytes:
        with self._lock():
            start, line = self.tell(), self.readuntil(blocks=io.DEFAULT_BUFFER_SIZE)
            line = line[: None if size is None or size < 0 else size]
            self.seek(start + len(line))
            return bytes(line)

    def readlines(self, hint: int = -1) -> list[bytes]:
        return io.IOBase.readlines(self, hint)

    def __hash__(self) -> int:
        return id(self)

    def _check_readable(self) -> None:
        if "+" not in self.mode:
            raise io.UnsupportedOperation("not readable; add '+' to the mode")


class WriteFile(OutputFile, ReadsToo):
    """Replaces the file atomically when it is closed or, in a transaction, committed."""

    is_complete = False
    """It was closed after a good write."""
    is_one_of_many = False
    """Its transaction publishes and flushes it with the others."""
    is_claimed = False
    """Its transaction has claimed the paths of the files that have conditions."""
    _is_update = False
    """It began with the file's bytes and attributes, as in mode "r+"."""

    def __init__(
        self, fs: Base, name: str, mode: str, bits: int | None = None, is_copy: bool = False, **options: Any
    ) -> None:
        """If it `is_copy`, its caller still has the bytes and sees any error, so a failure keeps none."""
        self._is_copy = is_copy
        self._is_update = mode.startswith("r")
        upload = self._find_place(fs, name, mode, _args.attrs("file", bits=bits))
        AbstractBufferedFile.__init__(self, fs, name, "wb", **options)
        self.mode = mode
        self._open(_native.Output(upload, "+" in mode, self.blocksize) if upload else self._copy_old(), name)

    def _find_place(self, fs: Base, name: str, mode: str, attrs: _args.Attrs) -> _native.Upload | None:
        """Sets the session and the file's path there. An update has no upload yet."""
        container, path = fs._split(name)
        if mode.startswith("w") and path:
            is_part = fs._call is not None
            self.session = fs._fresh(container, path) if is_part else fs._sessions.on(container)
            connection = self.session._link.connection()
            upload, found = _native.Upload.replacing(connection, _args.path(path), attrs, not is_part)
            self.place = decode(found)
            return upload
        self.session = fs._fresh(container, path)
        if mode.startswith("x"):
            self.place = self.session._new_place(path).path
            return self.session._upload(self.place, attrs, "refuse")
        self.place = self.session._place(path, "edit" if self._is_update else "file").path
        return None

    def _copy_old(self) -> _native.Output:
        return until_whole(self._try_to_copy_old)

    def _try_to_copy_old(self, asked: _native.Asked) -> _native.Output:
        with self.session.view()._asking(asked) as view, contextlib.ExitStack() as on_failure:
            upload = self.session._link.connection().update(view._reader(), _args.path(self.place))
            output = _native.Output(upload, "+" in self.mode, self.blocksize)
            on_failure.callback(output.discard)
            for chunk in view.chunks(self.place):
                output.write(chunk)
            output.begin()
            on_failure.pop_all()
        return output

    # fsspec's constructor sets both.
    closed = vars(OutputFile)["closed"].setter(lambda *_: None)
    loc = property(OutputFile.tell, lambda *_: None)

    def read(self, length: int | None = -1) -> bytes:
        with self._lock():
            output = self._opened()
            self._check_readable()
            return output.read(output.size() if length is None or length < 0 else length)

    def _is_changed(self) -> bool:
        return not self._is_update or self._output is None or self._output.is_changed()

    def _save(self) -> None:
        self.is_complete = True
        if self.autocommit:
            self._commit(is_new=False)

    def _save_if_new(self) -> bool:
        if may_save := self.autocommit and not self._is_update:
            self._commit(is_new=True)
        return bool(may_save)

    def _commit(self, is_new: bool) -> None:
        if self._output is None:
            return
        try:
            flush = self.fs._timeout if self.fs._flush else None
            _deferral.commit(self._output, is_new, self.is_claimed, flush)
        except StaleError:
            raise StaleError(f"{self.path!r} has changed since it was opened") from None
        self._output = None
        if not self.is_one_of_many:
            self.fs._settle(self.session)

    def _keep(self, why: str) -> bool | None:
        if self._is_copy and self._output:
            self._output.discard()
        return super()._keep(why)

    def _release(self) -> None:
        self._is_closed = True
        if not self.is_complete or self.autocommit:
            self._output = None

    def commit(self) -> None:
        self.close()
        if self.is_complete:
            self._commit(is_new=False)

    def has_condition(self) -> bool:
        return not self.mode.startswith("w")

    def is_unsaved(self) -> bool:
        return self._output is not None

    def discard(self) -> None:
        self.is_complete = False
        super().discard()
