"""Which paths a caller's names stand for. A name that exists is never a pattern."""

import contextlib
import errno
import os
from collections.abc import Iterator
from contextvars import ContextVar
from glob import escape, has_magic
from typing import Any

from fsspec.utils import other_paths, stringify_path

from ..errors import NotFoundError, _from_errno
from ._base import DirectoryName
from ._listings import check_depth

_is_literal = ContextVar("is_literal", default=False)


@contextlib.contextmanager
def literally() -> Iterator[None]:
    """Within it no name is a pattern, also below fsspec's wrappers. It is for the keys of a store."""
    token = _is_literal.set(True)
    try:
        yield
    finally:
        _is_literal.reset(token)


def is_one(names: Any) -> bool:
    return isinstance(names, str | os.PathLike)


def _is_pattern(fs: Any, name: str) -> bool:
    return has_magic(name) and not _is_literal.get() and not fs.lexists(str(name))


def ends_in_slash(name: Any) -> bool:
    return isinstance(name, DirectoryName) or stringify_path(name).endswith("/")


def expand(fs: Any, names: Any, recursive: bool, maxdepth: int | None, withdirs: bool = True) -> list[str]:
    """fsspec's `expand_path`, for reading, but each path is in the place of the last name that gives it."""
    check_depth(maxdepth)
    paths: list[str] = []
    for name in map(fs._strip_protocol, [names] if is_one(names) else names):
        found: set[str] = set()
        tops: Any = [name]
        depth = maxdepth
        if _is_pattern(fs, name):
            tops, depth = fs.glob(name, maxdepth=maxdepth, detail=True), maxdepth and maxdepth - 1
            found.update(top for top, info in tops.items() if withdirs or info["type"] != "directory")
        elif not recursive:
            found.add(name)
        if recursive and depth != 0:
            found.update(path for top in tops for path in fs.find(top, maxdepth=depth, withdirs=withdirs))
        paths += sorted(found)
    if not paths:
        raise _from_errno(errno.ENOENT, str(names))
    return list(reversed(dict.fromkeys(reversed(paths))))


def pair_up(
    source_fs: Any, source: Any, target_fs: Any, target: Any, recursive: bool, maxdepth: int | None
) -> tuple[list[str], list[str]]:
    """The sources and the targets of a copy, by fsspec's rules."""
    refuse_hidden = getattr(source_fs, "_refuse_hidden", lambda _: None)
    if not is_one(source) and not is_one(target):
        refuse_hidden(paths := list(source))
        return paths, list(target)
    paths, into = expand(source_fs, source, recursive, maxdepth), False
    # In a whole tree, only the parent of some other path can hide a file.
    is_whole, parents = recursive and maxdepth is None, {path.rpartition("/")[0] for path in paths}
    refuse_hidden([path for path in paths if path in parents or not is_whole])
    if is_one(source):
        if not recursive or maxdepth is not None:
            are_dirs = getattr(source_fs, "_are_dirs", lambda paths: map(source_fs.isdir, paths))
            paths = [path for path, is_dir in zip(paths, are_dirs(paths), strict=True) if not is_dir]
        if not paths:
            return [], []
        if _is_pattern(source_fs, source_fs._strip_protocol(source)):
            into = len(paths) == 1
        elif is_one(target) and not stringify_path(source).endswith("/"):
            # A copy that starts over may have made that directory itself.
            were_dirs = call.were_dirs if (call := getattr(source_fs, "_call", None)) and call.asked else {}
            into = ends_in_slash(target) or were_dirs.setdefault(
                stringify_path(target), target_fs.isdir(target)
            )
    return paths, other_paths(paths, target_fs._strip_protocol(target), into, flatten=not is_one(source))


def named(fs: Any, name: str) -> dict[str, str]:
    """What a move or a delete may touch, each with the name that it would have in another directory.

    zarr and mappings delete keys that may be missing, so `s[1]` and `HLA-A*02` must match no neighbour. Only
    a part that starts with `*`, and names nothing, is a pattern.
    """
    name = fs._strip_protocol(name)
    parts = name.split("/")
    if not _is_pattern(fs, name):
        return {name + "/" * ends_in_slash(name): parts[-1]}
    wild = [number for number, part in enumerate(parts) if part.startswith("*")]
    while wild and fs.lexists("/".join(parts[: wild[0] + 1])):
        del wild[0]
    pattern = "/".join(part if number in wild else escape(part) for number, part in enumerate(parts))
    matches = fs.glob(pattern + "/" * ends_in_slash(name)) if wild else []
    if not matches and pattern != name:
        raise NotFoundError(errno.ENOENT, "No such file; for a pattern, pass the result of glob()", str(name))
    return {match: "/".join(match.split("/")[wild[0] :]) for match in matches}
