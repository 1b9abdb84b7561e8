"""The caches and `DirFileSystem`s that a program has put over Plait's file system."""

import contextlib
import functools
from collections.abc import Iterator
from typing import Any

from fsspec.implementations.cached import CachingFileSystem
from fsspec.implementations.dirfs import DirFileSystem

from .. import _native
from ._base import Base, is_ours
from ._transaction import CheckedTransaction

WRITES = "pipe", "pipe_file", "write_bytes", "write_text", "touch", "put", "put_file", "upload"
"""The calls besides `open` that a transaction holds back."""


def layers(fs: Any, path: str) -> list[tuple[Any, str]]:
    """Each file system from `fs` down, with the name that `path` has there."""
    if isinstance(fs, DirFileSystem):
        return [(fs, path), *layers(fs.fs, fs._join(path))]
    path = fs._strip_protocol(path)
    return [(fs, path), *(layers(fs.fs, path) if isinstance(fs, CachingFileSystem) else ())]


def in_transaction(fs: Any) -> Any:
    """The highest layer that is in one, if any."""
    return next((layer for layer, _ in layers(fs, "") if layer._intrans), None)


def _stand_in(layer: Any, **changes: Any) -> Any:
    stand_in = object.__new__(type(layer))
    # A cache passes even `__dict__` on.
    state = object.__getattribute__(stand_in, "__dict__")
    state.update(object.__getattribute__(layer, "__dict__"), **changes)
    return stand_in


def joining(fs: Any, transaction: Any) -> Any:
    """A stand-in whose writes join a higher layer's transaction. Other users of `fs` are not in that."""
    return _stand_in(fs, _intrans=True, _transaction=transaction)


@contextlib.contextmanager
def at_one_cut(fs: Any, asked: _native.Asked) -> Iterator[Any]:
    """A stand-in for any layer, whose reads of a container all use one view, and are of whole files."""
    if isinstance(fs, DirFileSystem | CachingFileSystem):
        with at_one_cut(fs.fs, asked) as below:
            yield _stand_in(fs, fs=below)
    else:
        with fs._at_one_cut() if isinstance(fs, Base) else contextlib.nullcontext(fs) as lowest:
            if isinstance(lowest, Base) and lowest._call:
                lowest._call.asked = lowest._call.asked or asked
            yield lowest


def guard_cache_transactions() -> None:
    """A cache passes these writes on, so its transaction would not hold them back."""
    attribute = CachingFileSystem.__getattribute__

    def write(cache: Any, name: str, /, *args: Any, **options: Any) -> Any:
        holder = in_transaction(cache)
        if not holder or (holder is cache and name.startswith("pipe")):  # That opens files through the cache.
            return attribute(cache, name)(*args, **options)
        return getattr(joining(cache.fs, holder.transaction), name)(*args, **options)

    def __getattribute__(self: Any, name: str) -> Any:
        return (
            functools.partial(write, self, name)
            if name in WRITES and is_ours(self)
            else attribute(self, name)
        )

    CachingFileSystem.__getattribute__ = __getattribute__


class _OthersInstances(dict[str, Any]):
    """fsspec gives one `DirFileSystem` to all who ask for a folder. They must not share a transaction."""

    def __setitem__(self, token: str, fs: Any) -> None:
        if not is_ours(fs):
            super().__setitem__(token, fs)


def guard_dir_transactions() -> None:
    """`DirFileSystem` passes all writes on, so its transaction would hold none back."""

    def guard(name: str) -> None:
        plainly = getattr(DirFileSystem, name)

        @functools.wraps(plainly)
        def write(self: Any, *args: Any, **options: Any) -> Any:
            if self._intrans and is_ours(self):
                self = joining(self, self.transaction)
                self.fs = joining(self.fs, self.transaction)
            return plainly(self, *args, **options)

        setattr(DirFileSystem, name, write)

    for name in "open", *WRITES:
        guard(name)
    DirFileSystem._cache = _OthersInstances(DirFileSystem._cache)
    plain = DirFileSystem.transaction_type
    DirFileSystem.transaction_type = property(lambda self: CheckedTransaction if is_ours(self) else plain)


def guard_dir_reads() -> None:
    """`DirFileSystem` leaves these to fsspec's general methods, in some releases or in all."""

    def guard(name: str, keyword: str) -> None:
        plainly = getattr(DirFileSystem, name)

        @functools.wraps(plainly)
        def read(self: Any, *args: Any, **options: Any) -> Any:
            if not is_ours(self):
                return plainly(self, *args, **options)
            first, *rest = args or [options.pop(keyword)]
            return getattr(self.fs, name)(self._join(first), *rest, **options)

        setattr(DirFileSystem, name, read)

    guard("cat_ranges", "paths")
    for name in "lexists", "ukey", "checksum":
        guard(name, "path")
