"""Reading files."""

import contextlib
import os
from collections import defaultdict
from pathlib import Path
from typing import Any, TypeAlias

from fsspec.callbacks import DEFAULT_CALLBACK
from fsspec.implementations.local import LocalFileSystem
from fsspec.utils import isfilelike

from .. import _native
from .._reading import View
from ..errors import Error, IsDirectoryError
from ._files import ReadFile
from ._listings import MISSING, Listings
from ._patterns import expand, is_one, literally, pair_up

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
            return expand(self, path, recursive, maxdepth, withdirs)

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

    def cat_ranges(
        self,
        paths: list[str],
        starts: list[Bound] | Bound,
        ends: list[Bound] | Bound,
        max_gap: int | None = None,
        on_error: str = "return",
        **options: Any,
    ) -> list[bytes | Error]:
        """Files of one container are read at one cut, and those that want the same range in one batch."""
        starts, ends = (
            bound if isinstance(bound, list) else [bound] * len(paths) for bound in (starts, ends)
        )
        wanted = list(zip(paths, zip(starts, ends, strict=True), strict=True))
        by_range = defaultdict(list)
        for name, bounds in wanted:
            by_range[bounds].append(name)
        found: dict[tuple[str, tuple[Bound, Bound]], bytes | None] = {}
        with contextlib.ExitStack() as stack:
            views = {it.container: stack.enter_context(it.view()) for it in self._grouped(paths)}
            for bounds, names in by_range.items():
                if (span := _span(*bounds)) and not options.get("compression"):
                    for container, group in self._by_container(
                        it for it in names if self._split(it)[1]
                    ).items():
                        contents = views[container].get_many(group.values(), *span)
                        found.update(zip(((name, bounds) for name in group), contents, strict=True))

            def outcome(name: str, bounds: tuple[Bound, Bound]) -> bytes | Error:
                try:
                    if (content := found.get((name, bounds))) is not None:
                        return content
                    return self.cat_file(name, *bounds, view=views[self._split(name)[0]], **options)
                except NO_FILE as error:
                    # Callers take an error that is returned or omitted for a missing file.
                    if on_error == "raise":
                        raise
                    return error

            return [outcome(*item) for item in wanted]

    def cat(
        self,
        path: str | list[str],
        recursive: bool = False,
        on_error: str = "raise",
        start: Bound = None,
        end: Bound = None,
        **options: Any,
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

    def get(
        self,
        rpath: Any,
        lpath: Any,
        recursive: bool = False,
        callback: Any = DEFAULT_CALLBACK,
        maxdepth: int | None = None,
        **options: Any,
    ) -> None:
        pairs = pair_up(self, rpath, LocalFileSystem(), lpath, recursive, maxdepth)
        if is_one(lpath):
            top = Path(LocalFileSystem._strip_protocol(lpath))
            for folder in {above for name in pairs[1] for above in Path(name).parents}:
                if folder.is_relative_to(top):
                    _native.check_local_links(str(folder))
        super().get(*pairs, callback=callback, **options)

    def get_file(self, rpath: str, lpath: Any = None, *args: Any, **options: Any) -> None:
        """A new local file is no easier to read than the original, and goes if the copy fails."""
        is_new = False
        if lpath is not None and not isfilelike(lpath) and not options.get("outfile"):
            _native.check_local_links(os.fsdecode(lpath))
            stat = self._stat(rpath, follow=True)
            if is_new := not stat.is_dir and not os.path.lexists(lpath):
                os.makedirs(os.path.dirname(os.path.abspath(lpath)), exist_ok=True)
        try:
            if is_new:
                os.close(os.open(lpath, os.O_CREAT | os.O_WRONLY, stat.mode & 0o777 | 0o200))
            super().get_file(rpath, lpath, *args, **options)
        except BaseException:
            if is_new:
                with contextlib.suppress(OSError):
                    os.remove(lpath)
            raise


def _span(start: Bound, end: Bound) -> tuple[int, int | None] | None:
    """The offset and length of a range, unless it counts from the file's end."""
    start = start or 0
    if start < 0 or (end or 0) < 0:
        return None
    return start, None if end is None else max(0, end - start)
