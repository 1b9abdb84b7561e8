"""fsspec's caches keep a copy whatever happens to its file. Here each read asks for the file's version.

A stamp beside a copy names the copy's inode and the version in it. Processes share a folder without locks:
each removes the stamp before it replaces a copy, and keeps the new inode in use until it has stamped that.
"""

import contextlib
import errno
import functools
import hashlib
import os
import weakref
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from fsspec.callbacks import DEFAULT_CALLBACK
from fsspec.implementations import cached
from fsspec.utils import infer_compression

from .._forks import Lock
from ..errors import InvalidError, _from_errno
from ._base import is_ours
from ._layers import layers
from ._local import name_beside
from ._patterns import is_one
from ._reads import NO_FILE, Bound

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
        file = closing.enter_context(open(copy, "rb"))
        if _stamp_of(copy).read_bytes() == _stamp(file, version):
            closing.pop_all()
            return file
    return None


class _Copies:
    """One call's reads through a cache of whole files."""

    def __init__(self, cache: Any) -> None:
        self._cache, self._has_grown = cache, False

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
            return open(own.fn, "rb")
        version = self._version(name)
        found = filter(None, (_open_if_current(copy, version) for copy in copies))
        file = next(found, None) or self._download(name, copies[-1], version)
        file.original = name  # Archives take their compression from it.
        return file

    def read(self, path: str, start: Bound, end: Bound, on_error: str) -> bytes | Exception:
        try:
            with self.open(path) as file:
                start, end, _ = slice(start, end).indices(os.fstat(file.fileno()).st_size)
                file.seek(start)
                return bytes(file.read(max(0, end - start)))
        except NO_FILE as error:  # Callers take an error that is returned or omitted for a missing file.
            if on_error == "raise":
                raise
            return error

    def _version(self, name: str) -> str:
        below, inner = layers(self._cache, name)[-1]
        return f"{below.ukey(inner)} {self._cache.compression}"

    def _download(self, name: str, copy: str, version: str) -> Any:
        cache, partial, stamp = self._cache, name_beside(copy), _stamp_of(copy)
        options = {"compression": cache.compression} if cache.compression else {}
        cache._mkcache()
        with _listing():
            cache._make_local_details(name)
        self._has_grown = True
        with contextlib.ExitStack() as on_failure:
            on_failure.callback(Path(partial).unlink, missing_ok=True)
            cache.fs.get_file(name, partial, callback=getattr(cache, "callback", DEFAULT_CALLBACK), **options)
            if os.path.isdir(partial):
                os.rmdir(partial)
                raise _from_errno(errno.EISDIR, name)
            file = on_failure.enter_context(open(copy, "rb", opener=lambda _, flags: os.open(partial, flags)))
            stamp.unlink(missing_ok=True)
            os.replace(partial, copy)
            if self._version(name) == version:
                Path(partial).write_bytes(_stamp(file, version))
                os.replace(partial, stamp)
            on_failure.pop_all()
        return file


def _cat(
    cache: Any,
    path: Any,
    recursive: bool = False,
    on_error: str = "raise",
    callback: Any = DEFAULT_CALLBACK,
    **options: Any,
) -> Any:
    path = list(path) if isinstance(path, Iterator) else path
    names = cache.expand_path(path, recursive=recursive, maxdepth=options.get("maxdepth"))
    if recursive:
        names = [name for name in names if not cache.isdir(name)]
    is_single = is_one(path) and len(names) == 1 and not recursive
    how = options.get("start"), options.get("end"), "raise" if is_single else on_error
    callback.set_size(len(names))
    with contextlib.closing(_Copies(cache)) as copies:
        found = {name: copies.read(name, *how) for name in callback.wrap(names)}
    if is_single:
        return found[names[0]]
    return {name: it for name, it in found.items() if isinstance(it, bytes) or on_error != "omit"}


def _cat_ranges(
    cache: Any, paths: Any, starts: Any, ends: Any, max_gap: Any = None, on_error: str = "return", **_: Any
) -> list[bytes | Exception]:
    paths = list(paths)
    starts, ends = (it if isinstance(it, list | tuple) else [it] * len(paths) for it in (starts, ends))
    with contextlib.closing(_Copies(cache)) as copies:
        return [copies.read(*wanted, on_error) for wanted in zip(paths, starts, ends, strict=True)]


def open_current(cache: Any, path: str, **options: Any) -> Any:
    if isinstance(cache, cached.WholeFileCacheFileSystem):
        with contextlib.closing(_Copies(cache)) as copies:
            return copies.open(path)
    # `blockcache` fetches each block by name, into a file that all versions share. So it keeps none.
    name = cache._strip_protocol(path)
    if infer_compression(name) if cache.compression == "infer" else cache.compression:
        raise InvalidError(f"blockcache cannot decompress {name!r}; pass `compression` to `open`")
    return cache.fs.open(name, "rb", **options)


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
