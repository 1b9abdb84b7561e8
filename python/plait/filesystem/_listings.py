"""What exists. Unlike fsspec's own methods, these never take an error for a missing file."""

import functools
import hashlib
import re
import sys
from collections.abc import Callable, Iterator
from datetime import UTC, datetime
from typing import Any, TypeAlias

from .. import _args
from .._reading import Reading
from .._records import Stat
from ..errors import InvalidError, LinkError, NotDirectoryError, NotFoundError
from ._base import Base

Info: TypeAlias = dict[str, Any]

MISSING = (NotFoundError, NotDirectoryError)
_READ_DATA_SETS = {"dask", "pyarrow"}


def _calling_package() -> str:
    """Looks past fsspec's wrappers, which pass a `find` on."""
    frame = sys._getframe(1)
    while frame.f_back and frame.f_code.co_name == "find":
        frame = frame.f_back
    return str(frame.f_globals.get("__name__")).partition(".")[0]


def check_depth(maxdepth: int | None) -> None:
    if maxdepth is not None and maxdepth < 1:
        raise InvalidError("maxdepth must be at least 1")


class Listings(Base):
    def _check_known(self, name: str) -> None:
        if not self.session(self._split(name)[0])._is_written():
            self._locate(name)[0]._check_known()

    def _stat(self, name: str, follow: bool) -> Stat:
        container, path = self._split(name)
        return (self._shared_view(container) or self._fresh(container, path)).stat(
            path, follow_symlinks=follow
        )

    def _kind(self, name: str, follow: bool = True) -> str | None:
        try:
            return self._stat(name, follow).kind
        except (*MISSING, LinkError):
            return None

    def info(self, path: str, **_: Any) -> Info:
        stat, name = self._stat(path, follow=False), self._strip_protocol(path)
        if not stat.is_symlink:
            return describe(stat, name)
        with self.session(self._split(path)[0]).view() as view:
            return _describe_at(view, view.stat(stat.path), name, must_lead=True)

    def exists(self, path: str, **_: Any) -> bool:
        return self._kind(path) is not None

    def lexists(self, path: str, **_: Any) -> bool:
        return self._kind(path, follow=False) is not None

    def isfile(self, path: str) -> bool:
        return self._kind(path) == "file"

    def isdir(self, path: str) -> bool:
        return self._kind(path) == "directory"

    def _are_dirs(self, names: list[str]) -> Iterator[bool]:
        for session, batch in self._in_batches(names, names):
            reader = self._shared_view(batch[0].container) or session
            for pair, stat in zip(batch, reader.stat_many(it.path for it in batch), strict=True):
                yield stat is not None and (stat.is_dir or (stat.is_symlink and self.isdir(pair.name)))

    def _refuse_hidden(self, names: list[str]) -> None:
        """fsspec knows one thing for each name, so a copy would leave out a file with a directory's."""
        for container, group in self._by_container(names).items():
            with self._view(container, *group.values()) as view:
                dirs = {}
                for name, stat in zip(group, view.stat_many(group.values()), strict=True):
                    if stat and stat.is_symlink and self.isdir(name):
                        dirs[name] = view.stat(stat.path, follow_symlinks=True).path
                    elif stat and stat.is_dir:
                        dirs[name] = stat.path
                for name in _hiding(view, dirs):
                    raise InvalidError(f"{name!r} is both a file and a directory; rename or remove the file")

    def islink(self, path: str) -> bool:
        return self._kind(path, follow=False) == "symlink"

    def modified(self, path: str) -> datetime:
        return datetime.fromtimestamp(self.info(path)["mtime"], UTC)

    def ukey(self, path: str) -> str:
        """fsspec's own goes by the size and the mtime, which moves and some copies keep."""
        container, inner = self._split(path)
        # Dask adds `/_metadata` to a URL that may end in `/`.
        inner = re.sub("/+", "/", inner).removeprefix("/")
        with self._view(container, inner) as view:
            version = view.stat(inner, follow_symlinks=True), view._reader().identity(_args.path(inner))
        return hashlib.sha256(ascii(version).encode()).hexdigest()

    def checksum(self, path: str) -> int:
        return int(self.ukey(path), 16)

    def _below(self, path: str, recursive: bool, enters_links: bool = False) -> tuple[Info, list[Info]]:
        """Describes `path`, and what lies below it, at one cut."""
        (container, inner), name = self._split(path), self._strip_protocol(path)
        with self._view(container, inner) as view:
            top = view.stat(inner, follow_symlinks=True)
            below = list(_describe_all(view, top.path, name, recursive, enters_links)) if top.is_dir else []
        return describe(top, name), below

    def ls(self, path: str, detail: bool = True, **_: Any) -> list[Info] | list[str]:
        self._check_known(path)
        top, found = self._below(path, recursive=False)
        if top["type"] != "directory":
            found = [self.info(path)]
        return found if detail else [info["name"] for info in found]

    def find(
        self,
        path: str,
        maxdepth: int | None = None,
        withdirs: bool = False,
        detail: bool = False,
        **_: Any,
    ) -> dict[str, Info] | list[str]:
        """It enters links only to read a data set: `rsync` and others delete what it finds."""
        check_depth(maxdepth)
        enters_links = _calling_package() in _READ_DATA_SETS
        self._check_known(path)
        try:
            top, below = self._below(path, maxdepth != 1, enters_links)
        except MISSING:
            return {} if detail else []
        found = {info["name"]: info for info in [top, *below]}
        for info in below:
            parent = info["name"]
            # A directory also takes the place of a file that a plain put has left on its path.
            while found.get(parent := parent.rpartition("/")[0], {}).get("type") != "directory":
                found[parent] = describe(Stat(parent, "directory", 0, 0, 0o755, {}), parent)
        deepest = top["name"].count("/") + (maxdepth or float("inf"))
        names = sorted(
            name
            for name, info in found.items()
            if name.count("/") <= deepest and (withdirs or info["type"] != "directory")
        )
        return {name: found[name] for name in names} if detail else names

    def glob(self, path: str, maxdepth: int | None = None, **options: Any) -> Any:
        if {"", ".", ".."} & set(self._strip_protocol(path).split("/")):
            raise InvalidError(f"bad pattern {path!r}: a part is empty, '.' or '..'")
        return super().glob(path, maxdepth, **options)

    def walk(
        self,
        path: str,
        maxdepth: int | None = None,
        topdown: bool = True,
        on_error: str | Callable[[OSError], None] = "omit",
        detail: bool = False,
        **_: Any,
    ) -> Iterator[tuple[str, Any, Any]]:
        """Like `os.walk`, it does not enter a link to a directory. It omits only what is missing."""
        check_depth(maxdepth)
        top = str(self._strip_protocol(path))
        self._check_known(path)
        try:
            listing: Any = self.ls(path)
        except OSError as error:
            if callable(on_error):
                on_error(error)
            elif on_error == "raise" or not isinstance(error, MISSING):
                raise
            return
        entries = {info["name"][len(top) + 1 :]: info for info in listing}
        dirs: Any = {name: info for name, info in entries.items() if info["type"] == "directory"}
        files: Any = {name: info for name, info in entries.items() if name not in dirs}
        if not detail:
            dirs, files = list(dirs), list(files)
        if topdown:
            yield top, dirs, files
        for name in dirs if maxdepth != 1 else ():
            if not entries[name]["islink"]:
                yield from self.walk(f"{top}/{name}", maxdepth and maxdepth - 1, topdown, on_error, detail)
        if not topdown:
            yield top, dirs, files

    def du(
        self, path: str, total: bool = True, maxdepth: int | None = None, withdirs: bool = False, **_: Any
    ) -> int | dict[str, int]:
        found: Any = self.find(path, maxdepth, withdirs, detail=True)
        sizes: dict[str, int] = {name: info["size"] for name, info in found.items()}
        return sum(sizes.values()) if total else sizes


def _hiding(view: Reading, dirs: dict[str, str]) -> Iterator[str]:
    """The names of those directories whose path a file or a link has too."""
    reader = view._reader()
    bare = functools.cache(lambda: reader.identity(b""))
    for (name, path), found in zip(
        dirs.items(), reader.small_files(_args.paths(dirs.values()), 0), strict=True
    ):
        # Such a directory has no record, and so no time, but the identity of what it hides.
        if found and not found[0].mtime_ns and reader.identity(_args.path(path)) != bare():
            beside = view.list(path.rpartition("/")[0])
            if any(it.path == path and not it.is_dir for it in beside):
                yield name


def describe(stat: Stat, name: str) -> Info:
    kind = {"symlink": "link", "fifo": "other", "socket": "other"}.get(stat.kind, stat.kind)
    details = {"size": stat.size, "type": kind, "mtime": stat.mtime, "mode": stat.mode, "meta": stat.meta}
    return {"name": str(name), **details, "islink": stat.is_symlink}


def _describe_all(
    view: Reading, top: str, name: str, recursive: bool, enters_links: bool, links: tuple[str, ...] = ()
) -> Iterator[Info]:
    """What is below the directory `top`, which is called `name` and was reached through `links`."""
    skip = len(top) + 1 if top else 0
    stats = list(view.list(top, recursive))
    if not recursive:
        # Only a stat gives a directory the time of its entries.
        dirs = view.stat_many([stat.path for stat in stats if stat.is_dir])
        dated = {stat.path: stat for stat in dirs if stat}
        stats = [dated.get(stat.path, stat) for stat in stats]
    links_as_found = view.stat_many([stat.path for stat in stats if stat.is_symlink])
    hiding = {stat.path: stat for stat in links_as_found if stat and stat.is_dir}
    for stat in (hiding.get(it.path, it) for it in stats):
        info = _describe_at(view, stat, f"{name}/{stat.path[skip:]}")
        # A reader would skip a link that cannot be followed. If it wants that file, it must fail.
        yield info | {"type": "file"} if enters_links and info["type"] == "link" else info
        if recursive and enters_links and stat.is_symlink and info["type"] == "directory":
            target, way = view.stat(stat.path, follow_symlinks=True).path, (*links, stat.path)
            # One that leads to a directory above itself has no end.
            if target and not any(link.startswith(f"{target}/") for link in way):
                yield from _describe_all(view, target, info["name"], True, True, way)


def _describe_at(view: Reading, stat: Stat, name: str, must_lead: bool = False) -> Info:
    """As for local files, a link has the type and size of what it leads to."""
    if not stat.is_symlink:
        return describe(stat, name)
    link = {"islink": True, "destination": view.readlink(stat.path)}
    try:
        stat = view.stat(stat.path, follow_symlinks=True)
    except (*MISSING, LinkError):
        if must_lead:
            raise
    return describe(stat, name) | link
