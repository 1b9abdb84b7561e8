"""Mends what fsspec wraps around Plait's files and file systems. Others' pass through."""

import functools
from typing import Any

from fsspec.core import OpenFile, PickleableTextIOWrapper
from fsspec.implementations.asyn_wrapper import AsyncFileSystemWrapper
from fsspec.implementations.zip import ZipFileSystem

from .._saving import SavedOnClose, closed_on_failure
from .._threads import across_threads
from ._base import is_ours
from ._compression import CompressedFile
from ._files import AppendFile
from ._patterns import literally


def write_text_through() -> None:
    """A text wrapper that holds bytes back can lose some of them when threads share it."""
    begin = PickleableTextIOWrapper.__init__

    def __init__(self: Any, buffer: Any, *args: Any, **options: Any) -> None:
        if not isinstance(buffer, SavedOnClose | AppendFile | CompressedFile):
            begin(self, buffer, *args, **options)
            return
        if len(args) < 5:
            options["write_through"] = True
        with closed_on_failure(buffer):
            begin(self, buffer, *args, **options)

    PickleableTextIOWrapper.__init__ = __init__


def close_across_threads() -> None:
    for wrapper in OpenFile, PickleableTextIOWrapper:
        wrapper.close = across_threads(wrapper.close)
    OpenFile.open = across_threads(OpenFile.open)


def close_below_archives() -> None:
    """A zip file system leaves the file that it has opened to a finaliser, which saves nothing."""
    close_archive = ZipFileSystem.close

    @functools.wraps(close_archive)
    def close(self: Any) -> None:
        if isinstance(self.of, OpenFile) and is_ours(self.of.fs) and self.mode != "r":
            with self.fo:
                close_archive(self)
        else:
            close_archive(self)

    ZipFileSystem.close = close


def remove_keys_literally() -> None:
    """zarr deletes keys, which may be missing and may start with `*`, through this wrapper's `_rm`."""
    begin = AsyncFileSystemWrapper.__init__

    @functools.wraps(begin)
    def __init__(self: Any, *args: Any, **options: Any) -> None:
        begin(self, *args, **options)
        if is_ours(self.sync_fs):
            remove = self._rm

            async def remove_literally(*args: Any, **options: Any) -> None:
                with literally():
                    await remove(*args, **options)

            self._rm = remove_literally

    AsyncFileSystemWrapper.__init__ = __init__
