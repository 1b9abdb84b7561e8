"""fsspec's caches keep a copy whatever happens to its file. Here each read asks for the file's version.

A stamp beside a copy names the copy's inode and the version in it. Processes share a folder without locks:
each removes the stamp before it replaces a copy, and keeps the new inode in use until it has stamped that.
"""

import contextlib
import errno
import functools
import hashlib
import io
import os
import weakref
from collections import defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from fsspec.callbacks import DEFAULT_CALLBACK
from fsspec.implementations import cached
from fsspec.utils import infer_compression

from .._forks import Lock
from ..errors import InvalidError, _from_errno
from ._base import is_ours
from ._compression import wrap_compressors
from ._files import CachedCopy
from ._layers import at_one_cut, layers
from ._local import name_beside
from ._patterns import is_one
from ._reads import NO_FILE, Bound
from ._whole import until_whole

held: "weakref.WeakValueDictionary[tuple[str, str], Any]" = weakref.WeakValueDictionary()
"""The last file that a transaction has held back, by its copy and its name. `simplecache` reads that."""
os.register_at_fork(after_in_child=held.clear)
_listing = Lock()
"""For `filecache`'s list of copies, which must not grow while it is being saved."""


def _stamp_of(copy: str) -> Path:
    folder, name = os.path.split(copy)
    return Path(folder, f".plait-version-{hashlib.sha256(os.fsencode(name)).hexdigest()}")


def _stamp(file: Any, version: str) -> bytes:
    return f"{os.fstat(file.fileno()).st_ino} {version}\n".encode()


def _open_if_current(copy: str, version: str) -> Any:
    with contextlib.suppress(FileNotFoundError), contextlib.ExitStack() as closing:
        file = closing.enter_context(CachedCopy(io.FileIO(copy)))
        if _stamp_of(copy).read_bytes() == _stamp(file, version):
            closing.pop_all()
            return file
    return None


def _version(cache: Any, name: str) -> str:
    below, inner = layers(cache, name)[-1]
    return f"{below.ukey(inner)} {cache.compression}"


class _Copies:
    """One call's reads through a cache of whole files. They are of the one cut of `fixed`, its stand-in."""

    def __init__(self, cache: Any, fixed: Any, gives_names: bool = False) -> None:
        self._cache, self._source, self._gives_names, self._has_grown = cache, fixed, gives_names, False

    def close(self) -> None:
        if self._has_grown:
            self._cache._cache_size = None
            with _listing():
                self._cache.save_cache()

    def open(self, path: str) -> Any:
        cache, name = self._cache, self._cache._strip_protocol(path)
        copies = [os.path.join(folder, cache._mapper(name)) for folder in cache.storage]
        own = held.get((copies[-1], name))
        if isinstance(cache, cached.SimpleCacheFileSystem) and own is not None and own.is_unsaved():
            return CachedCopy(io.FileIO(own.fn))
        version = _version(self._source, name)
        found = filter(None, (_open_if_current(copy, version) for copy in copies))
        file = next(found, None) or self._download(name, copies[-1], version)
        file.original = name
        return file

    def read(self, path: str, ranges: list[tuple[Bound, Bound]], on_error: str) -> list[bytes | Exception]:
        found: list[bytes | Exception] = []
        try:
            with self.open(path) as file:
                size = os.fstat(file.fileno()).st_size
                for bounds in ranges:
                    start, end, _ = slice(*bounds).indices(size)
                    file.seek(start)
                    found.append(file.read(max(0, end - start)))
        except NO_FILE as error:  # Callers take an error that is returned or omitted for a missing file.
            if on_error == "raise":
                raise
            return [error] * len(ranges)
        return found

    def _is_present(self, name: str, version: str) -> bool:
        try:
            return _version(self._cache, name) == version
        except NO_FILE:
            return False

    def _download(self, name: str, copy: str, version: str) -> Any:
        cache, partial, stamp = self._cache, name_beside(copy), _stamp_of(copy)
        options = {"compression": cache.compression} if cache.compression else {}
        cache._mkcache()
        with _listing():
            self._source._make_local_details(name)
        self._has_grown = True
        with contextlib.ExitStack() as on_failure:
            on_failure.callback(Path(partial).unlink, missing_ok=True)
            callback = getattr(cache, "callback", DEFAULT_CALLBACK)
            self._source.fs.get_file(name, partial, callback=callback, **options)
            if os.path.isdir(partial):
                os.rmdir(partial)
                raise _from_errno(errno.EISDIR, name)
            raw = io.FileIO(copy, opener=lambda _, flags: os.open(partial, flags))
            file = on_failure.enter_context(CachedCopy(raw))
            is_present = self._is_present(name, version)
            if is_present or self._gives_names:
                stamp.unlink(missing_ok=True)
                os.replace(partial, copy)
            else:  # Somebody may have been given the name of a newer copy.
                os.remove(partial)
            if is_present:
                Path(partial).write_bytes(_stamp(file, version))
                os.replace(partial, stamp)
            on_failure.pop_all()
        return file


def _with_copies(cache: Any, read: Callable[[Any, _Copies], Any], gives_names: bool = False) -> Any:
    """`read` starts over if more of a file arrives from another site."""

    def attempt(asked: Any) -> Any:
        with at_one_cut(cache, asked) as fixed, contextlib.closing(_Copies(cache, fixed, gives_names)) as it:
            return read(fixed, it)

    return until_whole(attempt)


def _cat(
    cache: Any,
    path: Any,
    recursive: bool = False,
    on_error: str = "raise",
    callback: Any = DEFAULT_CALLBACK,
    **options: Any,
) -> Any:
    path = list(path) if isinstance(path, Iterator) else path

    def read(fixed: Any, copies: _Copies) -> Any:
        names = fixed.expand_path(path, recursive=recursive, maxdepth=options.get("maxdepth"))
        if recursive:
            names = [name for name in names if not fixed.isdir(name)]
        is_single = is_one(path) and len(names) == 1 and not recursive
        how = [(options.get("start"), options.get("end"))], "raise" if is_single else on_error
        callback.set_size(len(names))
        found = {name: copies.read(name, *how)[0] for name in callback.wrap(names)}
        if is_single:
            return found[names[0]]
        return {name: it for name, it in found.items() if isinstance(it, bytes) or on_error != "omit"}

    return _with_copies(cache, read)


def _cat_ranges(
    cache: Any, paths: Any, starts: Any, ends: Any, max_gap: Any = None, on_error: str = "return", **_: Any
) -> list[bytes | Exception]:
    paths = list(paths)
    starts, ends = (it if isinstance(it, list | tuple) else [it] * len(paths) for it in (starts, ends))
    ranges = defaultdict(list)
    for path, start, end in zip(paths, starts, ends, strict=True):
        ranges[path].append((start, end))
    found = _with_copies(
        cache, lambda _, copies: {path: iter(copies.read(path, it, on_error)) for path, it in ranges.items()}
    )
    return [next(found[path]) for path in paths]


def _past_blocks(cache: Any, paths: Any) -> Any:
    """`blockcache` fetches each block by name, into a file that all versions share. So it keeps none."""
    for name in map(cache._strip_protocol, paths):
        if infer_compression(name) if cache.compression == "infer" else cache.compression:
            raise InvalidError(f"blockcache cannot decompress {name!r}; pass `compression` to `open`")
    return cache.fs


def _cat_past_blocks(cache: Any, path: Any, *args: Any, **options: Any) -> Any:
    found = cache.fs.cat(path, *args, **options)
    _past_blocks(cache, found if isinstance(found, dict) else [path])
    return found


def _cat_ranges_past_blocks(cache: Any, paths: Any, *args: Any, **options: Any) -> Any:
    return _past_blocks(cache, paths := list(paths)).cat_ranges(paths, *args, **options)


def _get_past_cache(cache: Any, *args: Any, **options: Any) -> Any:
    """A cache keeps no download, yet it would ask for each file by a call of its own."""
    return cache.fs.get(*args, **options)


def open_current(cache: Any, path: str, **options: Any) -> Any:
    if not isinstance(cache, cached.WholeFileCacheFileSystem):
        return _past_blocks(cache, [path]).open(cache._strip_protocol(path), "rb", **options)
    wrap_compressors()
    return _with_copies(cache, lambda _, copies: copies.open(path), gives_names=True)


def guard_cached_reads() -> None:
    def guard(kind: Any, name: str, ours: Callable[..., Any]) -> None:
        plainly = getattr(kind, name)

        @functools.wraps(plainly)
        def read(self: Any, *args: Any, **options: Any) -> Any:
            return (ours if is_ours(self) else plainly)(self, *args, **options)

        setattr(kind, name, read)

    guard(cached.WholeFileCacheFileSystem, "cat", _cat)
    guard(cached.WholeFileCacheFileSystem, "cat_ranges", _cat_ranges)
    guard(cached.SimpleCacheFileSystem, "cat_ranges", _cat_ranges)
    guard(cached.CachingFileSystem, "cat", _cat_past_blocks)
    guard(cached.CachingFileSystem, "cat_ranges", _cat_ranges_past_blocks)
    guard(cached.CachingFileSystem, "get", _get_past_cache)
