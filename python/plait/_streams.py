"""A session's writer."""

import io
from typing import Any

from . import _args, _native
from ._forks import Lock
from ._saving import Attempt, SavedOnClose, passes_for_seekable, watched
from .errors import ClosedError


class Writer(SavedOnClose, io.BufferedIOBase):
    """A file object whose bytes, however many, become one atomic write when it is closed.

    Nothing is written if its `with` block or a wrapper's raises, or if it is dropped without `close()`.
    """

    def __init__(self, upload: _native.Upload, name: str) -> None:
        self._lock = Lock()
        self._upload: _native.Upload | None = upload
        self._size = 0
        self._attempt = Attempt(name)

    def writable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return passes_for_seekable()

    @watched
    def write(self, data: Any, /) -> int:
        with self._lock():
            if self._upload is None:
                raise ClosedError("the writer is closed")
            self._check_whole()
            if self._attempt:
                self._attempt.note_write()
            chunk = _args.data(data)
            self._upload.write(chunk)
            self._size += len(chunk)
            return len(chunk)

    @property
    @watched
    def closed(self) -> bool:
        if self._attempt:
            self._attempt.note_look()
        return super().closed

    def tell(self) -> int:
        return self._size

    def _save(self) -> None:
        if self._upload:
            self._upload.commit()

    def _release(self) -> None:
        self._upload = None
        io.BufferedIOBase.close(self)
