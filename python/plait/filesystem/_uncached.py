"""How a cache opens files. It ends each write with a put of its copy, so "a", "x" and "r+" pass it by."""

import contextlib
from typing import Any

from fsspec.implementations import cached

from ..errors import InvalidError
from ._base import Base, is_ours
from ._current import open_current
from ._layers import in_transaction, layers


def _depends_on_file(mode: str) -> bool:
    return mode[0] in "ax" or (mode[0] == "r" and "+" in mode)


def _open_below(cache: Any, path: str, mode: str, **options: Any) -> Any:
    below, name = layers(cache, path)[-1]
    if not isinstance(below, Base):
        raise InvalidError(f"the mode {mode!r} is not supported through a cache over {type(below).__name__}")
    if in_transaction(cache):
        # An update would join the transaction of the lowest layer.
        options["autocommit"] = mode[0] == "r"
    return below._open(name, mode, **options)


def guard_cached_opens() -> None:
    whole = cached.WholeFileCacheFileSystem

    def guard(kind: Any) -> None:
        open_plainly = kind._open

        def open_file(self: Any, path: str, mode: str = "rb", **options: Any) -> Any:
            if not is_ours(self):
                return open_plainly(self, path, mode, **options)
            if mode[0] == "r" and "+" not in mode:
                return open_current(self, path, **options)
            is_direct = _depends_on_file(mode) or not isinstance(self, whole)
            file = (_open_below if is_direct else open_plainly)(self, path, mode, **options)
            if holder := in_transaction(self):
                file.autocommit = False
                if mode[0] == "r" or holder is not self:  # fsspec lists all others.
                    holder.transaction.files.append(file)
            return file

        kind._open = open_file

    open_many, commit_many = whole.open_many, whole.commit_many

    def open_each(self: Any, files: Any, **options: Any) -> Any:
        if not is_ours(self):
            return open_many(self, files, **options)
        # Only each file knows its codecs and the layers above the cache.
        # The list then closes them, as it does without a cache.
        with contextlib.ExitStack() as on_failure:
            opened = [on_failure.enter_context(file) for file in files]
            on_failure.pop_all()
        return opened

    def commit_copies(self: Any, files: list[Any]) -> None:
        if not is_ours(self):
            commit_many(self, files)

    guard(cached.CachingFileSystem)
    guard(whole)
    guard(cached.SimpleCacheFileSystem)
    whole.open_many, whole.commit_many = open_each, commit_copies
