"""Makes closing a compressed file close the file below it.

fsspec's compressors leave that to a finaliser, which saves nothing, and which a kept exception puts off.
`fsspec.open` applies them itself, so they are wrapped in its registry. Other files pass through.
"""

import io
from collections.abc import Callable
from typing import Any

from fsspec.compression import compr, register_compression

from .. import _args
from .._forks import Lock
from .._saving import SavedOnClose, closed_on_failure, watched
from .._threads import across_threads
from ._files import AppendFile, ReadFile


class CompressedFile(io.BufferedIOBase):
    _cut: BaseException | None = None

    def __init__(self, compressor: Any, file: Any) -> None:
        self._compressor, self._file = compressor, file
        self._attempt = file._attempt if isinstance(file, SavedOnClose) else None
        self._lock = Lock()
        if isinstance(file, AppendFile):
            file.is_compressed = True

    def readable(self) -> bool:
        return bool(self._file.readable())

    def seekable(self) -> bool:
        return bool(self._file.seekable() and self._compressor.seekable())

    def writable(self) -> bool:
        return bool(self._file.writable())

    def read(self, size: int | None = -1, /) -> bytes:
        return bytes(self._compressor.read(-1 if size is None else size))

    def read1(self, size: int = -1, /) -> bytes:
        return self.read(io.DEFAULT_BUFFER_SIZE if size < 0 else size)

    def readline(self, size: int | None = -1, /) -> bytes:
        return bytes(self._compressor.readline(-1 if size is None else size))

    def seek(self, offset: int, whence: int = 0, /) -> int:
        return int(self._compressor.seek(offset, whence))

    @watched
    def write(self, data: Any, /) -> int:
        if self._attempt:
            self._attempt.check_process()
            self._attempt.note_write()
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
        if self._attempt:
            self._attempt.note_look()
        return bool(self._compressor.closed)

    @across_threads
    def close(self) -> None:
        with self._lock(), self._file:
            self._compressor.close()
            if self._cut and isinstance(self._file, SavedOnClose):
                self._file._cut = self._cut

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
        if not isinstance(file, ReadFile | SavedOnClose | AppendFile):
            return self._codec(file, *args, **options)
        with closed_on_failure(file):
            return CompressedFile(self._codec(file, *args, **options), file)


def wrap_compressors() -> None:
    for name, codec in list(compr.items()):
        if name is not None and not isinstance(codec, _Closing):
            register_compression(name, _Closing(codec), [], force=True)
