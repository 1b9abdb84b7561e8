"""fsspec's caches end every write with a put of their own copy. Modes "a", "x" and "r+" pass them by."""

import contextlib
import os
from typing import Any

from fsspec.implementations import cached

from ._base import is_ours


def _depends_on_file(mode: str) -> bool:
    return mode[0] in "ax" or (mode[0] == "r" and "+" in mode)


def _open_below(cache: Any, path: str, mode: str, **options: Any) -> Any:
    path = cache._strip_protocol(path)
    with contextlib.suppress(FileNotFoundError):
        os.remove(os.path.join(cache.storage[-1], cache._mapper(path)))
    # It would join a transaction of the file system below, and not the cache's.
    if cache._intrans and mode[0] == "r":
        file = cache.fs._open(path, mode, **{**options, "autocommit": True})
        file.autocommit = False
        cache.transaction.files.append(file)
        return file
    return cache.fs._open(path, mode, **options)


def guard_cached_updates() -> None:
    def guard(kind: Any) -> None:
        open_plainly = kind._open

        def open_file(self: Any, path: str, mode: str = "rb", **options: Any) -> Any:
            is_direct = is_ours(self) and _depends_on_file(mode)
            return (_open_below if is_direct else open_plainly)(self, path, mode, **options)

        kind._open = open_file

    whole = cached.WholeFileCacheFileSystem
    open_many, commit_many = whole.open_many, whole.commit_many

    def open_each(self: Any, files: Any, **options: Any) -> Any:
        if is_ours(self) and files.mode[0] in "ax":
            return [self.open(file.path, files.mode) for file in files]
        return open_many(self, files, **options)

    def close_each(self: Any, files: list[Any]) -> None:
        if not is_ours(self) or all(isinstance(file, cached.LocalTempFile) for file in files):
            commit_many(self, files)
            return
        with contextlib.ExitStack() as closing:
            for file in reversed(files):
                closing.callback(file.close)

    guard(whole)
    guard(cached.SimpleCacheFileSystem)
    whole.open_many, whole.commit_many = open_each, close_each
