"""Reads, which sessions and views share."""

import builtins
import errno
from abc import abstractmethod
from collections.abc import Callable, Iterable, Iterator
from typing import Self

from . import _args, _forks, _native
from ._args import Path
from ._link import Link, same_snapshot
from ._records import Stat, decode
from ._saving import check_metadata
from ._search import Searching
from .errors import ClosedError, InvalidError, NotFoundError


class Reading(Searching):
    """Each call, and each iterator, reads from one cut."""

    container: str
    _is_known = False

    @abstractmethod
    def _reader(self) -> _native.Reader: ...

    def _is_written(self) -> bool:
        self._is_known = self._is_known or self._reader().was_written()
        return self._is_known

    def _check_known(self) -> None:
        """Refuses a container that nobody has written to or made, which is likely to be a typing error."""
        if not self._is_written():
            reason = "nothing has been written to this container, as far as this site knows"
            raise NotFoundError(errno.ENOENT, reason, self.container)

    def get(self, path: Path, offset: int = 0, length: int | None = None) -> bytes:
        """A file's bytes, or those of a range. Raises FileNotFoundError if there is no such file."""
        return self._reader().get(_args.path(path), *_args.span(offset, length))

    def get_many(
        self, paths: Iterable[Path], offset: int = 0, length: int | None = None
    ) -> builtins.list[bytes | None]:
        """Like `get` for each path, with None for one that is missing or a directory."""
        return self._reader().get_many(_args.paths(paths), *_args.span(offset, length))

    def chunks(self, path: Path, offset: int = 0, length: int | None = None) -> Iterator[bytes]:
        """Like `get`, a few MiB at a time."""
        return self._reader().chunks(_args.path(path), *_args.span(offset, length))

    def download(self, path: Path, local: Path, *, lose_metadata: bool = False) -> None:
        """Makes `local` a copy of a file or directory of any size, with its modes, links and mtimes."""
        self._check_known()
        check_metadata(self._reader().download_tree(_args.path(path), _args.local_path(local)), lose_metadata)

    def stat(self, path: Path, *, follow_symlinks: bool = False) -> Stat:
        """Describes a file or a directory, under the path that it has without links on the way.

        With `follow_symlinks`, a path that is a link stands for what it leads to.
        """
        if not _args.path(path):
            self._check_known()
        return self._reader().stat(_args.path(path), bool(follow_symlinks))

    def stat_many(self, paths: Iterable[Path]) -> builtins.list[Stat | None]:
        """Like `stat` for each path, with None for one that is missing."""
        names = _args.paths(paths)
        stats = self._reader().stat_many(names)
        return stats if all(names) or self._is_written() else [None] * len(names)

    def exists(self, path: Path) -> bool:
        return self.stat_many([path])[0] is not None

    def readlink(self, path: Path) -> str:
        """The target of a symbolic link."""
        return decode(self._reader().readlink(_args.path(path)))

    def list(self, prefix: Path = "", recursive: bool = False) -> Iterator[Stat]:
        """What lies below the directory `prefix`, sorted by path.

        A flat listing has the files and directories in it. A recursive one has all files, and the
        directories that were made explicitly. Raises FileNotFoundError if the container was never written to.
        """
        if listing := self._reader().list(_args.path(prefix), bool(recursive)):
            return listing
        self._check_known()
        return _native.Items()


class View(Reading):
    """The container at one fixed cut. Until it is closed, the cluster keeps what it shows."""

    def __init__(
        self,
        of: Reading,
        reader: _native.Reader,
        reopen: Callable[["View"], _native.Reader],
        link: Link | None = None,
    ) -> None:
        """`reopen` is for a forked child, and so is `link` if the view needs a lease."""
        self.container, self._is_known = of.container, of._is_known
        self._reopen = reopen
        self._fixed: _native.Reader | None = reader
        self._cut = reader.cut()
        self._lock = _forks.Lock()
        self._link = link
        self._hold: _native.Hold | None = None
        _forks.keep_in_children(self)

    def _inherit(self) -> tuple[Link, _native.Hold] | None:
        if not self._link or not self._cut:
            return None
        self._hold = _native.Hold(self._cut, None)
        return self._link, self._hold

    @property
    def cut(self) -> str:
        """`Session.view(cut)` opens the same view, at any site. An early view has none."""
        if not self._cut:
            raise InvalidError("an early view has no cut, and cannot pass to another process; pass a token")
        return self._cut

    def _reader(self) -> _native.Reader:
        reader = self._fixed
        if reader is None:
            raise ClosedError("the view is closed")
        return reader if reader.is_ours() else self._lease_again()

    def _asking(self, asked: _native.Asked | None) -> Self:
        """From now on a read fails if another site has more of its file."""
        if asked:
            self._fixed = self._reader().asking(asked)
        return self

    def _lease_again(self) -> _native.Reader:
        with self._lock():
            if self._fixed and not self._fixed.is_ours():
                self._fixed = same_snapshot(lambda: self._reopen(self), _native.Reader.cut, self._cut)
                self._hold = None
            return self._reader()

    def close(self) -> None:
        with self._lock():
            self._fixed = self._hold = None
        _forks.release(self)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
