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
from fsspec.implementations.local import LocalFileSystem
from fsspec.utils import infer_compression

from .._forks import Lock
from ..errors import InvalidError
from ._base import is_ours
from ._layers import WRITES, in_transaction, joining, layers
from ._patterns import is_one
from ._sessions import above_all

_PUTS = "put", "put_file", "upload"
_CHANGING = {
    **dict.fromkeys(("pipe", "pipe_file", "write_bytes", "write_text", "touch"), ((0, "path"),)),
    **dict.fromkeys(("rm", "rm_file", "delete"), ((0, "path"),)),
    **dict.fromkeys(_PUTS, ((1, "rpath"),)),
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
held: "weakref.WeakValueDictionary[tuple[str, str], Any]" = weakref.WeakValueDictionary()
"""The last file that a transaction has held back, by its copy and its name. `simplecache` reads that."""
os.register_at_fork(after_in_child=held.clear)


def _copy_of(cache: Any, name: str) -> str:
    return str(os.path.join(cache.storage[-1], cache._mapper(name)))


def _real_path(local: str) -> str:
    return str(os.path.realpath(LocalFileSystem._strip_protocol(os.fsdecode(local))))


def _last_change(name: str) -> int:
    return max(_changed.get(it, 0) for it in (name, *above_all(name), ""))


def _is_outdated(name: str, copy: str) -> bool:
    return _last_change(name) > _checked.get(copy, 0)


def _note_change(name: str) -> None:
    _changed[name] = next(_ticks)


def _note_current(copy: str) -> None:
    _checked[copy] = next(_ticks)


@contextlib.contextmanager
def _locked(copy: str) -> Iterator[None]:
    with _finding_locks():
        lock = _locks.setdefault(copy, Lock())
    with lock():
        yield


def drop(copy: str) -> None:
    with _locked(copy), contextlib.suppress(FileNotFoundError):
        os.remove(copy)


def outdate(cache: Any, path: str, source: str | None = None, has_failed: bool = False) -> None:
    """The name's own copy goes at once, for the sake of other processes that use the cache's folder.

    It stays if it is the `source` of a put. If that has failed, it alone has the program's bytes.
    """
    stack = layers(cache, path)
    copies = {
        _copy_of(fs, name): name for fs, name in stack if isinstance(fs, cached.WholeFileCacheFileSystem)
    }
    were_current = {copy for copy, name in copies.items() if not _is_outdated(name, copy)}
    for _, name in stack:
        _note_change("/".join(itertools.takewhile(lambda part: not has_magic(part), name.split("/"))))
    for copy in copies:
        if source is None or _real_path(source) != _real_path(copy):
            drop(copy)
        elif has_failed and copy in were_current:
            _note_current(copy)


@contextlib.contextmanager
def _current(cache: Any, names: Iterable[str]) -> Iterator[None]:
    copies = {_copy_of(cache, name): name for name in map(cache._strip_protocol, names)}
    with contextlib.ExitStack() as holding:
        for copy in sorted(copies):
            holding.enter_context(_locked(copy))
            if _is_outdated(copies[copy], copy):
                drop(copy)
                _note_current(copy)
        yield


def _guard_read(kind: Any, method: str, names: Callable[..., Iterable[str]]) -> None:
    plainly = getattr(kind, method)

    @functools.wraps(plainly)
    def read(self: Any, *args: Any, **options: Any) -> Any:
        if not is_ours(self):
            return plainly(self, *args, **options)
        args, options = _lasting(args, options)
        with _current(self, names(self, *args, **options)):
            return plainly(self, *args, **options)

    setattr(kind, method, read)


def _noting(cache: Any, method: Callable[..., Any], name: str) -> Callable[..., Any]:
    def change(*args: Any, **options: Any) -> Any:
        args, options = _lasting(args, options)
        names: list[str] = []
        for number, keyword in _CHANGING[name]:
            given = args[number] if number < len(args) else options.get(keyword, ())
            names += [given] if is_one(given) else given
        local = (args[0] if args else options.get("lpath", ())) if name in _PUTS else ()
        local = [local] if is_one(local) or isinstance(local, bytes) else local
        sources = dict(zip(names, local, strict=False))

        def outdate_all(has_failed: bool = False) -> None:
            for changed in names:
                outdate(cache, changed, sources.get(changed), has_failed)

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
            result = method(*args, **options)
        except BaseException:
            outdate_all(has_failed=True)
            raise
        outdate_all()
        return result

    return change


def _lasting(args: tuple[Any, ...], options: dict[str, Any]) -> tuple[tuple[Any, ...], dict[str, Any]]:
    """A call's arguments, which can then be gone through twice."""

    def listed(argument: Any) -> Any:
        return list(argument) if isinstance(argument, Iterator) else argument

    return tuple(map(listed, args)), {key: listed(it) for key, it in options.items()}


def guard_cached_reads() -> None:
    blocks, whole = cached.CachingFileSystem, cached.WholeFileCacheFileSystem
    attribute, open_blocks = blocks.__getattribute__, blocks._open
    find_copy = cached.SimpleCacheFileSystem._check_file

    def __getattribute__(self: Any, name: str) -> Any:
        found = attribute(self, name)
        return _noting(self, found, name) if name in _CHANGING and is_ours(self) else found

    def open_unless_changed(self: Any, path: str, mode: str = "rb", **options: Any) -> Any:
        # Its list of blocks would outlast the copy, so that the next one gave zeros.
        if is_ours(self) and _last_change(name := self._strip_protocol(path)):
            if infer_compression(name) if self.compression == "infer" else self.compression:
                raise InvalidError(f"blockcache cannot decompress {name!r}; pass `compression` to `open`")
            return self.fs._open(name, mode, **options)
        return open_blocks(self, path, mode, **options)

    def find_held_or_copy(self: Any, path: str) -> Any:
        file = held.get((_copy_of(self, path), path)) if is_ours(self) else None
        return file.fn if file is not None and file.is_unsaved() else find_copy(self, path)

    def of_cat(cache: Any, path: Any, recursive: bool = False, *_: Any, **options: Any) -> Any:
        return cache.expand_path(path, recursive=recursive, maxdepth=options.get("maxdepth"))

    blocks.__getattribute__, blocks._open = __getattribute__, open_unless_changed
    cached.SimpleCacheFileSystem._check_file = find_held_or_copy
    _guard_read(whole, "cat", of_cat)
    _guard_read(whole, "open_many", lambda _, files, **__: [file.path for file in files])
    for kind in whole, cached.SimpleCacheFileSystem:
        _guard_read(kind, "_open", lambda _, path, *__, **___: [path])
        _guard_read(kind, "cat_ranges", lambda _, paths, *__, **___: paths)
