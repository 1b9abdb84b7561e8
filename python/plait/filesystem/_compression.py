"""Makes closing a compressed file close the file below it.

fsspec's compressors leave that to a finaliser, which saves nothing, and which a kept exception puts off.
`fsspec.open` applies them itself, so they are wrapped in its registry. Other files pass through.
"""

import io
import os
from collections.abc import Callable
from typing import Any

from fsspec.compression import compr, register_compression

from .. import _args
from .._forks import Lock
from .._intent import Intent
from .._saving import SavedOnClose, closed_on_failure, watched
from ..errors import ClosedError
from ._appends import AppendFile
from ._files import CachedCopy, ReadFile


class CompressedFile(io.BufferedIOBase):
    _cut: BaseException | None = None

    def __init__(self, compressor: Any, file: Any) -> None:
        self._compressor, self._file = compressor, file
        self._intent = file._intent if isinstance(file, SavedOnClose) else None
        self._lock, self._pid = Lock(), os.getpid()
        if isinstance(file, AppendFile):
            file.is_compressed = True
        if isinstance(file, CachedCopy):
            self.name = file.name  # `open_local` returns it.

    def readable(self) -> bool:
        return bool(self._file.readable())

    def seekable(self) -> bool:
        may_seek = self._file.seekable() if not self._file.writable() else Intent.is_asked_by_text_wrapper()
        return bool(may_seek and self._compressor.seekable())

    def writable(self) -> bool:
        return bool(self._file.writable())

    def read(self, size: int | None = -1, /) -> bytes:
        return bytes(self._compressor.read(-1 if size is None else size))

    def read1(self, size: int = -1, /) -> bytes:
        return self.read(io.DEFAULT_BUFFER_SIZE if size < 0 else size)

    def readline(self, size: int | None = -1, /) -> bytes:
        return bytes(self._compressor.readline(-1 if size is None else size))

    def seek(self, offset: int, whence: int = 0, /) -> int:
        try:
            return int(self._compressor.seek(offset, whence))
        except (OSError, ValueError) as error:
            # A caller that hides this would write on at the wrong place. One that only probes stays put.
            if self._intent and offset != (self.tell() if whence == os.SEEK_SET else 0):
                self._cut = error
            raise

    @watched
    def write(self, data: Any, /) -> int:
        if self._intent:
            if self._pid != os.getpid() and not self._file._was_dropped:  # It would only fill a buffer.
                raise ClosedError("a file that is being written cannot cross a fork; open another")
            self._intent.note_write()
        with self._lock():
            if isinstance(self._file, AppendFile):
                self._file.send_full_block()
            self._compressor.write(_args.contiguous(data))
        return memoryview(data).nbytes

    @watched
    def flush(self) -> None:
        with self._lock():
            self._compressor.flush()

    def tell(self) -> int:
        return int(self._compressor.tell())

    @property
    @watched
    def closed(self) -> bool:
        if self._intent:
            self._intent.note_look()
        return bool(self._compressor.closed or self._file.closed)

    @Intent.across_threads
    def close(self) -> None:
        with self._lock(), self._file:
            if not self._file.closed:
                self._compressor.close()
            if self._cut and isinstance(self._file, SavedOnClose):
                self._file._cut = self._cut

    def discard(self) -> None:
        """Leaves the old file as it was. Only a file that replaces another can."""
        if isinstance(self._file, SavedOnClose):
            with self._lock():
                try:
                    self._compressor.close()
                finally:
                    self._file.discard()

    def _dealloc_warn(self, wrapper: object) -> None:
        if isinstance(self._file, SavedOnClose | AppendFile):
            self._file._dealloc_warn(wrapper)

    def __del__(self) -> None:
        self._dealloc_warn(self)
        if not self._file.closed:
            self.close()

    def __getattr__(self, name: str) -> Any:
        return getattr(self._compressor, name)


class _Closing:
    def __init__(self, codec: Callable[..., Any]) -> None:
        self._codec = codec

    def __call__(self, file: Any, *args: Any, **options: Any) -> Any:
        if not isinstance(file, ReadFile | CachedCopy | SavedOnClose | AppendFile):
            return self._codec(file, *args, **options)
        with closed_on_failure(file):
            return CompressedFile(self._codec(file, *args, **options), file)


def wrap_compressors() -> None:
    for name, codec in list(compr.items()):
        if name is not None and not isinstance(codec, _Closing):
            register_compression(name, _Closing(codec), [], force=True)
