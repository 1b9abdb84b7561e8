"""The caches and `DirFileSystem`s that a program has put over Plait's file system."""

import functools
from typing import Any

from fsspec.implementations.cached import CachingFileSystem
from fsspec.implementations.dirfs import DirFileSystem

from ._base import is_ours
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


def joining(fs: Any, transaction: Any) -> Any:
    """A stand-in whose writes join a higher layer's transaction. Other users of `fs` are not in that."""
    stand_in = object.__new__(type(fs))
    # A cache passes even `__dict__` on.
    state = object.__getattribute__(stand_in, "__dict__")
    state.update(object.__getattribute__(fs, "__dict__"), _intrans=True, _transaction=transaction)
    return stand_in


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
    plain = DirFileSystem.transaction_type
    DirFileSystem.transaction_type = property(lambda self: CheckedTransaction if is_ours(self) else plain)
