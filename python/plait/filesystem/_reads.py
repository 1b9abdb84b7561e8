"""Reading files."""

import contextlib
import os
from collections import defaultdict
from glob import has_magic
from pathlib import Path
from typing import Any, TypeAlias

from fsspec import AbstractFileSystem
from fsspec.callbacks import DEFAULT_CALLBACK
from fsspec.implementations.local import LocalFileSystem
from fsspec.utils import isfilelike

from .. import _args, _native
from .._reading import View
from .._records import Stat
from ..errors import Error, IsDirectoryError
from ._files import SMALL, ReadFile
from ._listings import MISSING, Listings
from ._local import local_copy
from ._patterns import expand, is_one, literally, pair_up
from ._whole import reads_whole_files

Bound: TypeAlias = int | None

NO_FILE = (*MISSING, IsDirectoryError)


class Reads(Listings):
    def expand_path(
        self,
        path: Any,
        recursive: bool = False,
        maxdepth: int | None = None,
        assume_literal: bool = False,
        withdirs: bool = True,
        **_: Any,
    ) -> list[str]:
        with literally() if assume_literal else contextlib.nullcontext():
            return sorted(expand(self, path, recursive, maxdepth, withdirs))

    def cat_file(
        self, path: str, start: Bound = None, end: Bound = None, view: View | None = None, **options: Any
    ) -> bytes:
        if options.get("compression"):
            with self.open(path, view=view, **options) as unpacked:
                return bytes(unpacked.read()[start:end])
        if (inner := self._split(path)[1]) and (span := _span(start, end)):
            return (view or self._locate(path)[0]).get(inner, *span)
        with ReadFile(self, path, view=view) as file:
            return bytes(file._fetch_range(*slice(start, end).indices(file.size)[:2]))

    @reads_whole_files
    def cat_ranges(
        self,
        paths: list[str],
        starts: list[Bound] | Bound,
        ends: list[Bound] | Bound,
        max_gap: int | None = None,
        on_error: str = "return",
        **options: Any,
    ) -> list[bytes | Error]:
        """Files of one container are read at one cut, and all at once."""
        starts, ends = (
            bound if isinstance(bound, list) else [bound] * len(paths) for bound in (starts, ends)
        )
        wanted = list(zip(paths, starts, ends, strict=True))
        by_container = defaultdict(list)
        for number, (name, start, end) in enumerate(wanted):
            container, path = self._split(name)
            span = None if options.get("compression") or not path else _span(start, end)
            by_container[container].append((number, span and (_args.path(path), *_args.span(*span))))
        found: dict[int, bytes | Error] = {}
        for container, ranges in by_container.items():
            with self._view(container, *{self._split(paths[number])[1] for number, _ in ranges}) as view:
                contents = iter(view._reader().get_ranges([plain for _, plain in ranges if plain]))
                for number, plain in ranges:
                    content = next(contents) if plain else None
                    try:
                        if content is None:
                            content = self.cat_file(*wanted[number], view=view, **options)
                        found[number] = content
                    except NO_FILE as error:
                        # Callers take an error that is returned or omitted for a missing file.
                        if on_error == "raise":
                            raise
                        found[number] = error
        return [found[number] for number in range(len(wanted))]

    @reads_whole_files
    def cat(
        self,
        path: str | list[str],
        recursive: bool = False,
        on_error: str = "raise",
        start: Bound = None,
        end: Bound = None,
        **options: Any,
    ) -> bytes | dict[str, bytes | Error]:
        path = path if is_one(path) else list(path)
        lists = recursive or any(has_magic(str(name)) for name in ([path] if is_one(path) else path))
        with self._at_one_cut() if lists else contextlib.nullcontext(self) as fs:
            return fs._cat_all(path, recursive, on_error, start, end, options)

    def _cat_all(
        self, path: Any, recursive: bool, on_error: str, start: Bound, end: Bound, options: dict[str, Any]
    ) -> bytes | dict[str, bytes | Error]:
        names = self.expand_path(path, recursive=recursive)
        if (
            is_one(path)
            and names == [self._strip_protocol(path)]
            and not (recursive and self.isdir(names[0]))
        ):
            return self.cat_file(names[0], start, end, **options)
        found = {}
        for name, content in zip(names, self.cat_ranges(names, start, end, **options), strict=True):
            if recursive and isinstance(content, IsDirectoryError):
                continue
            if isinstance(content, Error) and on_error == "raise":
                raise content
            if isinstance(content, bytes) or on_error != "omit":
                found[name] = content
        return found

    @reads_whole_files
    def get(
        self,
        rpath: Any,
        lpath: Any,
        recursive: bool = False,
        callback: Any = DEFAULT_CALLBACK,
        maxdepth: int | None = None,
        **options: Any,
    ) -> None:
        for local in [lpath] if is_one(lpath) else (lpath := list(lpath)):
            if isinstance(local, str | os.PathLike) and not str(local).startswith(("file://", "local://")):
                _args.local_path(local)
        with self._at_one_cut() as fs:
            names, targets = pair_up(fs, rpath, LocalFileSystem(), lpath, recursive, maxdepth)
            if is_one(lpath):
                top = Path(LocalFileSystem._strip_protocol(lpath))
                parents = map(Path, set(map(os.path.dirname, targets)))
                for folder in {above for parent in parents for above in (parent, *parent.parents)}:
                    if folder.is_relative_to(top):
                        _native.check_local_links(str(folder))
            if not all(map(is_one, targets)):
                fs.cat_ranges(names, 0, 0)  # What is written to a file object cannot start over.
            if options or not all(map(is_one, targets)):
                AbstractFileSystem.get(fs, names, targets, callback=callback, **options)
                return
            callback.set_size(len(targets))
            for _, batch in fs._in_batches(names, targets):
                with fs._view(batch[0].container) as view:
                    found = view._reader().small_files(_args.paths(it.path for it in batch), SMALL)
                    for pair, file in callback.wrap(zip(batch, found, strict=True)):
                        with callback.branched(pair.name, pair.other) as child:
                            _download(view, pair.path, file, pair.other, child)

    @reads_whole_files
    def get_file(
        self,
        rpath: str,
        lpath: Any = None,
        callback: Any = DEFAULT_CALLBACK,
        outfile: Any = None,
        **options: Any,
    ) -> None:
        with self._as_one_call() as fs:
            if lpath is None or isfilelike(lpath) or outfile:
                AbstractFileSystem.get_file(fs, rpath, lpath, callback, outfile, **options)
            elif options:
                with local_copy(fs._stat(rpath, follow=True), lpath) as target:
                    AbstractFileSystem.get_file(fs, rpath, target, callback, **options)
            else:
                container, path = fs._split(rpath)
                with fs._view(container, path) as view:
                    _download(view, path, None, lpath, callback)
                if os.path.isdir(lpath):
                    fs._refuse_hidden([rpath])


def _download(
    view: View, path: str, known: tuple[Stat, bytes | None] | None, local: Any, callback: Any
) -> None:
    stat, content = known or (view.stat(path, follow_symlinks=True), None)
    with local_copy(stat, local) as target:
        if stat.is_dir:
            return os.makedirs(local, exist_ok=True)
        chunks = view.chunks(stat.path) if content is None else [content]
        callback.set_size(stat.size)
        with open(target, "wb") as file:
            for chunk in chunks:
                callback.relative_update(file.write(chunk))


def _span(start: Bound, end: Bound) -> tuple[int, int | None] | None:
    """The offset and length of a range, unless it counts from the file's end."""
    start = start or 0
    if start < 0 or (end or 0) < 0:
        return None
    return start, None if end is None else max(0, end - start)
