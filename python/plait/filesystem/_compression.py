"""Makes closing a compressed file close the file below it.

fsspec's compressors leave that to a finaliser, which saves nothing and has nobody to raise to. `fsspec.open`
applies them itself, so they are wrapped where they are registered. Other file systems' files pass through.
"""

import io
from collections.abc import Callable
from typing import Any

from fsspec.compression import compr, register_compression

from ._files import AppendFile, WriteFile


class CompressedFile(io.BufferedIOBase):
    def __init__(self, compressor: Any, file: WriteFile | AppendFile) -> None:
        self._compressor, self._file = compressor, file

    def writable(self) -> bool:
        return True

    def write(self, data: Any, /) -> int:
        self._compressor.write(data)
        return memoryview(data).nbytes

    def flush(self) -> None:
        self._compressor.flush()

    def tell(self) -> int:
        return int(self._compressor.tell())

    @property
    def closed(self) -> bool:
        return bool(self._compressor.closed)

    def close(self) -> None:
        with self._file:
            self._compressor.close()

    def _dealloc_warn(self, wrapper: object) -> None:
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
        wrapped = self._codec(file, *args, **options)
        return CompressedFile(wrapped, file) if isinstance(file, WriteFile | AppendFile) else wrapped


def wrap_compressors() -> None:
    for name, codec in list(compr.items()):
        if name is not None and not isinstance(codec, _Closing):
            register_compression(name, _Closing(codec), [], force=True)
