"""Mends what fsspec wraps around Plait's files and file systems. Others' pass through."""

import functools
from typing import Any

from fsspec.core import OpenFile, PickleableTextIOWrapper
from fsspec.implementations.asyn_wrapper import AsyncFileSystemWrapper
from fsspec.implementations.zip import ZipFileSystem

from .._intent import Intent
from .._saving import SavedOnClose, closed_on_failure
from ..errors import NotFoundError
from ._appends import AppendFile
from ._base import Base, is_ours
from ._batching import Arguments, Batching
from ._compression import CompressedFile
from ._files import SMALL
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
        self.discard = buffer.discard

    PickleableTextIOWrapper.__init__ = __init__


def close_across_threads() -> None:
    for wrapper in OpenFile, PickleableTextIOWrapper:
        wrapper.close = Intent.across_threads(wrapper.close)
    OpenFile.open = Intent.across_threads(OpenFile.open)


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


def serve_as_a_store() -> None:
    """zarr uses this wrapper. The keys that it deletes may be missing, and may start with `*`.

    Before its first write it asks whether the store is empty, which one in a new container is.
    """
    begin = AsyncFileSystemWrapper.__init__

    @functools.wraps(begin)
    def __init__(self: Any, *args: Any, **options: Any) -> None:
        begin(self, *args, **options)
        if is_ours(self.sync_fs):
            remove, find = self._rm, self._find

            async def remove_literally(*args: Any, **options: Any) -> None:
                with literally():
                    await remove(*args, **options)

            async def find_or_nothing(*args: Any, **options: Any) -> Any:
                try:
                    return await find(*args, **options)
                except NotFoundError:
                    return {} if options.get("detail") else []

            self._rm, self._find = remove_literally, find_or_nothing
        if isinstance(self.sync_fs, Base):
            _batch_chunks(self)

    AsyncFileSystemWrapper.__init__ = __init__


def _batch_chunks(wrapper: Any) -> None:
    read_one, write_one = wrapper._cat_file, wrapper._pipe_file

    async def read_many(calls: list[Arguments]) -> Any:
        return await wrapper._cat_ranges(*map(list, zip(*calls, strict=True)))

    async def write_many(calls: list[Arguments]) -> list[None]:
        await wrapper._pipe(dict(calls))
        return [None] * len(calls)

    reads, writes = Batching(read_one, read_many), Batching(write_one, write_many)
    # Large chunks go one by one, so that the first is decoded while the next are on their way.
    are_large = False

    async def cat_file(path: str, start: Any = None, end: Any = None, **options: Any) -> Any:
        nonlocal are_large
        content = await (read_one if options or are_large else reads)(path, start, end, **options)
        are_large = len(content) > SMALL
        return content

    async def pipe_file(path: str, value: Any, *args: Any, **options: Any) -> None:
        is_plain = isinstance(value, bytes) and len(value) <= SMALL and not (args or options)
        await (writes if is_plain else write_one)(path, value, *args, **options)

    wrapper._cat_file, wrapper._pipe_file = cat_file, pipe_file
