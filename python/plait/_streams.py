"""Iterators and writers. Unlike a generator, an iterator here carries on after an exception."""

import io
import threading
from collections import deque
from collections.abc import Callable, Iterator
from typing import Any, TypeVar

from . import _args, _native
from ._saving import Attempt, SavedOnClose
from .errors import ClosedError

T = TypeVar("T")


class Batched(Iterator[T]):
    """The items of successive batches, until an empty one. Threads may share it."""

    def __init__(self, fetch: Callable[[], list[T]], first: list[T] | None = None) -> None:
        self._fetch: Callable[[], list[T]] | None = fetch
        self._ready = deque(first or ())
        self._lock = threading.RLock()

    def __next__(self) -> T:
        try:
            return self._ready.popleft()
        except IndexError:
            pass
        try:
            return self._refill()
        except BaseException as error:
            # An exception that is kept must not keep the iterator, whose view holds back freeing.
            del self
            raise error.with_traceback(None)  # noqa: B904

    def _refill(self) -> T:
        with self._lock:
            if not self._ready and self._fetch:
                self._ready.extend(self._fetch())
            if not self._ready:
                self._fetch = None
                raise StopIteration
            return self._ready.popleft()

    def close(self) -> None:
        """Ends the iteration."""
        self._fetch = None
        self._ready = deque()


class Follower(Batched[bytes]):
    """A growing file's bytes."""

    restarts: int
    """How often the file was replaced or removed. The chunk after a rise is from the file's start."""

    def __init__(self, follow: _native.Follow, quiet: float) -> None:
        def fetch() -> list[bytes]:
            while (chunk := follow.next(quiet)) == b"":
                self.restarts += 1
            return [] if chunk is None else [chunk]

        super().__init__(fetch)
        self.restarts = 0


class Writer(SavedOnClose, io.BufferedIOBase):
    """A file object whose bytes, however many, become one atomic write when it is closed.

    Nothing is written if its `with` block or a wrapper's raises, or if it is dropped without `close()`.
    """

    def __init__(self, upload: _native.Upload, name: str) -> None:
        self._upload: _native.Upload | None = upload
        self._size = 0
        self._attempt = Attempt(name)

    def writable(self) -> bool:
        return True

    def write(self, data: Any, /) -> int:
        if self._upload is None:
            raise ClosedError("the writer is closed")
        if self._attempt:
            self._attempt.note_write()
        chunk = _args.data(data)
        self._upload.write(chunk)
        self._size += len(chunk)
        return len(chunk)

    @property
    def closed(self) -> bool:
        if self._attempt:
            self._attempt.note_write()
        return super().closed

    def tell(self) -> int:
        return self._size

    def _save(self) -> None:
        if self._upload:
            self._upload.commit()

    def _release(self) -> None:
        self._upload = None
        io.BufferedIOBase.close(self)
