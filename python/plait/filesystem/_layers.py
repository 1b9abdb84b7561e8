"""The caches and `DirFileSystem`s that a program has put over Plait's file system."""

from typing import Any

from fsspec.implementations.cached import CachingFileSystem
from fsspec.implementations.dirfs import DirFileSystem

from ._base import is_ours


def layers(fs: Any, path: str) -> list[tuple[Any, str]]:
    """Each file system from `fs` down, with the name that `path` has there."""
    if isinstance(fs, DirFileSystem):
        return [(fs, path), *layers(fs.fs, fs._join(path))]
    path = fs._strip_protocol(path)
    return [(fs, path), *(layers(fs.fs, path) if isinstance(fs, CachingFileSystem) else ())]


def pass_transactions_on() -> None:
    """`DirFileSystem` passes all writes on, so a transaction of its own would hold none back."""

    def pass_on(name: str) -> None:
        def get(self: Any) -> Any:
            return getattr(self.fs if is_ours(self) else super(DirFileSystem, self), name)

        setattr(DirFileSystem, name, property(get))

    for name in "transaction", "start_transaction", "end_transaction":
        pass_on(name)
