"""fsspec's caches keep a copy whatever happens to its file. Here one ends once the process changes the file.

A cache cannot tell which copies it has of a tree. So a change notes its names, and reads look there.
"""

import contextlib
import functools
import itertools
import os
import weakref
from collections.abc import Callable, Iterable, Iterator
from glob import has_magic
from typing import Any

from fsspec.implementations import cached

from .._forks import Lock
from ._base import is_ours
from ._layers import WRITES, in_transaction, joining, layers
from ._patterns import is_one
from ._sessions import above_all

_CHANGING = {
    **dict.fromkeys(("pipe", "pipe_file", "write_bytes", "write_text", "touch"), ((0, "path"),)),
    **dict.fromkeys(("rm", "rm_file", "delete"), ((0, "path"),)),
    **dict.fromkeys(("put", "put_file", "upload"), ((1, "rpath"),)),
    **dict.fromkeys(("copy", "cp", "cp_file"), ((1, "path2"),)),
    **dict.fromkeys(("mv", "move", "rename"), ((0, "path1"), (1, "path2"))),
}
"""The calls that a cache passes on, and which of their arguments name what they change."""

_ticks = itertools.count(1)
_changed: dict[str, int] = {}
"""When each name, or the tree below it, last changed."""
_checked: dict[str, int] = {}
"""When each copy was last known to be current, or missing."""
_locks: "weakref.WeakValueDictionary[str, Lock]" = weakref.WeakValueDictionary()
_finding_locks = Lock()
writers: "weakref.WeakValueDictionary[str, Any]" = weakref.WeakValueDictionary()
"""The file in mode "w" that made each copy."""


def _copy_of(cache: Any, name: str) -> str:
    return str(os.path.join(cache.storage[-1], cache._mapper(name)))


def _last_change(name: str) -> int:
    return max(_changed.get(it, 0) for it in (name, *above_all(name), ""))


def is_outdated(name: str, copy: str) -> bool:
    return _last_change(name) > _checked.get(copy, 0)


def note_change(name: str) -> None:
    _changed[name] = next(_ticks)


def note_current(copy: str) -> None:
    _checked[copy] = next(_ticks)


@contextlib.contextmanager
def locked(copy: str) -> Iterator[None]:
    with _finding_locks():
        lock = _locks.setdefault(copy, Lock())
    with lock():
        yield


def drop(copy: str) -> None:
    """If it is all that there is of an unsaved file, that file takes it along."""
    with locked(copy), contextlib.suppress(FileNotFoundError):
        if (writer := writers.pop(copy, None)) is not None:
            writer.leave_cache()
        os.remove(copy)


def outdate(cache: Any, path: str) -> None:
    """The name's own copy goes at once, for the sake of other processes that use the cache's folder."""
    for fs, name in layers(cache, path):
        note_change("/".join(itertools.takewhile(lambda part: not has_magic(part), name.split("/"))))
        if isinstance(fs, cached.WholeFileCacheFileSystem):
            drop(_copy_of(fs, name))


@contextlib.contextmanager
def _current(cache: Any, names: Iterable[str]) -> Iterator[None]:
    copies = {_copy_of(cache, name): name for name in map(cache._strip_protocol, names)}
    with contextlib.ExitStack() as holding:
        for copy in sorted(copies):
            holding.enter_context(locked(copy))
            # `filecache` has no record of a writer's copy, and would download over it.
            is_at_risk = copy in writers and not isinstance(cache, cached.SimpleCacheFileSystem)
            if is_at_risk or is_outdated(copies[copy], copy):
                drop(copy)
                note_current(copy)
        yield


def _guard_read(kind: Any, method: str, names: Callable[..., Iterable[str]]) -> None:
    plainly = getattr(kind, method)

    @functools.wraps(plainly)
    def read(self: Any, *args: Any, **options: Any) -> Any:
        with _current(self, names(self, *args, **options) if is_ours(self) else ()):
            return plainly(self, *args, **options)

    setattr(kind, method, read)


def _noting(cache: Any, method: Callable[..., Any], name: str) -> Callable[..., Any]:
    def change(*args: Any, **options: Any) -> Any:
        args, options = tuple(map(_lasting, args)), {key: _lasting(it) for key, it in options.items()}
        names: list[str] = []
        for number, keyword in _CHANGING[name]:
            given = args[number] if number < len(args) else options.get(keyword, ())
            names += [given] if is_one(given) else given

        def outdate_all() -> None:
            for changed in names:
                outdate(cache, changed)

        if name in WRITES and (holder := in_transaction(cache)):
            if holder is cache and name.startswith("pipe"):  # It opens each file through the cache.
                return method(*args, **options)
            files = holder.transaction.files
            count = len(files)
            try:
                return getattr(joining(cache.fs, holder.transaction), name)(*args, **options)
            finally:
                for file in itertools.islice(files, count, None):
                    file.after_change = outdate_all
        try:
            return method(*args, **options)
        finally:
            outdate_all()

    return change


def _lasting(argument: Any) -> Any:
    return list(argument) if isinstance(argument, Iterator) else argument


def guard_cached_reads() -> None:
    blocks, whole = cached.CachingFileSystem, cached.WholeFileCacheFileSystem
    attribute, open_blocks = blocks.__getattribute__, blocks._open

    def __getattribute__(self: Any, name: str) -> Any:
        found = attribute(self, name)
        return _noting(self, found, name) if name in _CHANGING and is_ours(self) else found

    def open_unless_changed(self: Any, path: str, mode: str = "rb", **options: Any) -> Any:
        # Its list of blocks would outlast the copy, so that the next one gave zeros.
        if is_ours(self) and _last_change(name := self._strip_protocol(path)):
            return self.fs._open(name, mode, **options)
        return open_blocks(self, path, mode, **options)

    def of_cat(cache: Any, path: Any, recursive: bool = False, *_: Any, **options: Any) -> Any:
        return cache.expand_path(path, recursive=recursive, maxdepth=options.get("maxdepth"))

    blocks.__getattribute__, blocks._open = __getattribute__, open_unless_changed
    _guard_read(whole, "cat", of_cat)
    _guard_read(whole, "open_many", lambda _, files, **__: [file.path for file in files])
    for kind in whole, cached.SimpleCacheFileSystem:
        _guard_read(kind, "_open", lambda _, path, *__, **___: [path])
        _guard_read(kind, "cat_ranges", lambda _, paths, *__, **___: paths)
