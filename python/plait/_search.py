"""Finding files and adding up their sizes. The index does the work, and sends only the results."""

from abc import ABC, abstractmethod
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field

from . import _args, _native
from ._args import Path
from ._history import When, _when
from ._records import Stat, decode


@dataclass(slots=True)
class Usage:
    """What lies in a folder and below it. Directories do not count as files."""

    path: str
    files: int
    bytes: int
    folders: list["Usage"] = field(default_factory=list)


class Searching(ABC):
    """Each call, and each iterator, reads from one cut."""

    @abstractmethod
    def _reader(self) -> _native.Reader: ...

    @abstractmethod
    def _check_known(self) -> None: ...

    def containers(self) -> list[str]:
        """The containers that have been written to, and that the credentials may read."""
        return _native.Search.containers(self._reader())

    def du(self, path: Path = "", depth: int = 0) -> Usage:
        """Adds up the files at and below `path`. Its `folders` are those down to `depth` levels below."""
        name, levels = _args.path(path), _args.integer("depth", depth, most=255)
        self._check_known()
        top, *folders = (
            Usage(decode(it), files, size)
            for it, files, size in _native.Search.sums(self._reader(), name, levels)
        )
        top.folders = folders
        return top

    def find(
        self,
        path: Path = "",
        *,
        name: str | None = None,
        larger: int | None = None,
        smaller: int | None = None,
        newer: When | None = None,
        older: When | None = None,
        meta: Mapping[str, str] | None = None,
        user: str | None = None,
    ) -> Iterator[Stat]:
        """The files at and below `path` that meet all the conditions, in no order.

        `name` is a pattern for the last component, `newer` and `older` go by the mtime, and `user` is who
        last changed the file.
        """
        conditions = (
            None if name is None else _args.text("name", name),
            [None if size is None else _args.integer("size", size) for size in (larger, smaller)],
            [None if time is None else _when(time) for time in (newer, older)],
            list(_args.meta(meta).items()),
            None if user is None else _args.text("user", user),
        )
        self._check_known()
        return _native.Search.matches(self._reader(), _args.path(path), conditions)
