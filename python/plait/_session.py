"""Sessions."""

import builtins
import contextlib
import errno
import json
import os
from collections.abc import Iterable, Iterator, Mapping
from typing import Any, Self

from . import _args, _native
from ._args import Data, Path
from ._history import Historical
from ._intent import Intent
from ._link import Link
from ._native import Follower
from ._reading import Reading, View
from ._records import Event, LostWrite, Occupant, Place, Purpose, Snapshot, decode
from ._saving import check_metadata
from ._streams import Writer
from .errors import (
    ConfigError,
    Error,
    ExistsError,
    IsDirectoryError,
    _from_errno,
)


def connect(
    config: Path | None,
    container: str,
    after: str | None = None,
    *,
    timeout: float = 30.0,
    early: bool = False,
) -> "Session":
    """Opens a session on `container`, at the site that the client file `config` names.

    If `config` is None, the variable PLAIT_CONFIG names the file. `after` is a token to wait for.
    `timeout` is how many seconds that, and any later call, may go without an answer.
    A session on "CONTAINER@NAME" reads that snapshot, and cannot write.

    With `early`, views show other sites' writes before their data has arrived, and reads fetch it. What
    the session then writes is published, and can be flushed, only once that data has come.
    """
    return Session(load_config(config), container, timeout, early, after)


def load_config(config: Path | None) -> _native.Config:
    config = os.environ.get("PLAIT_CONFIG") or None if config is None else config
    if config is None:
        raise ConfigError("name a client file, or set PLAIT_CONFIG")
    return _native.Config(_args.local_path(config))


def _which(write: LostWrite | str) -> _native.Lost | str:
    return write._found if isinstance(write, LostWrite) else _args.text("id", write)


class Session(Reading, Historical):
    """One writer with its own log, and one reader whose views only go forward. `connect` makes one.

    Each write is atomic, and returns once it is on disk on two machines at this site. One that raises
    may still take effect, and then before the session's later writes.
    """

    site: str

    def __init__(
        self,
        config: _native.Config,
        container: str,
        timeout: float,
        early: bool = False,
        after: str | None = None,
    ) -> None:
        self.site = config.site
        self.container = _args.text("container", container)
        token = None if after is None else _args.text("token", after)
        self._link = Link(config, container, _args.seconds(timeout), bool(early), token)

    def _reader(self) -> _native.Reader:
        return self._link.connection().latest()

    def _places(self, paths: Iterable[Path], purpose: Purpose) -> builtins.list[Place]:
        """Follows links, and refuses a path that has the wrong kind for `purpose`."""
        found = self._link.connection().places(_args.paths(paths), purpose)
        return [Place(decode(path), stat) for path, stat in found]

    def _place(self, path: Path, purpose: Purpose) -> Place:
        return self._places([_args.file_path(path) if purpose in ("file", "new") else path], purpose)[0]

    def _directory_place(self, path: Path) -> Place:
        """It looks again at a directory that is there, since another session may just have removed that."""
        if not (place := self._place(path, "directory")).stat or self._link.cut:
            return place
        self._link.connection().await_present([_args.path(path)])
        return self._place(path, "directory")

    def _new_place(self, path: Path) -> Place:
        """The place for a file that must not exist yet."""
        with contextlib.suppress(ExistsError, IsDirectoryError):
            return self._place(path, "new")
        raise _from_errno(errno.EEXIST, decode(_args.path(path)))

    def _upload(self, path: str, attrs: _args.Attrs, occupant: Occupant) -> _native.Upload:
        """`occupant` is what its commit does about a file that has the path by then."""
        return self._link.connection().upload(_args.path(path), attrs, occupant)

    def put(
        self,
        path: Path,
        data: Data,
        meta: Mapping[str, str] | None = None,
        *,
        mode: int | None = None,
        mtime_ns: int | None = None,
    ) -> None:
        """Creates or replaces a whole file."""
        attrs = _args.attrs("file", meta, mode, mtime_ns)
        self._link.connection().write(_args.path(path), attrs, _args.data(data))

    def create(
        self, path: Path, data: Data, meta: Mapping[str, str] | None = None, *, mode: int | None = None
    ) -> None:
        """Like `put`, but raises FileExistsError if the path is taken, by any session at this site."""
        attrs, content = _args.attrs("file", meta, mode), _args.data(data)
        self._upload(self._new_place(path).path, attrs, "refuse").commit(content)

    def put_many(self, files: Iterable[tuple[Path, Data]] | Mapping[Any, Data]) -> None:
        """Puts (path, data) pairs in order, without waiting for each, and returns when all are acknowledged.

        The iterable is consumed as there is room, so it may be far larger than memory.
        """
        self._link.connection().put_many(_args.files(files))

    def append(self, path: Path, data: Data) -> None:
        """Adds to the end of a file, which is created if missing. Concurrent appends are all kept whole."""
        self._link.connection().write(_args.path(path), None, _args.data(data))

    def write_at(self, path: Path, offset: int, data: Data) -> None:
        """Overwrites a range of a file, which is created if missing. Holes read as zeros."""
        self._link.connection().write(_args.path(path), _args.integer("offset", offset), _args.data(data))

    @Intent.across_threads
    def writer(self, path: Path, meta: Mapping[str, str] | None = None, *, mode: int | None = None) -> Writer:
        """Like `put`, through a file object, for data of any size."""
        attrs, place = _args.attrs("file", meta, mode), self._place(path, "file")
        return Writer(self._upload(place.path, attrs, "narrow" if mode is None else "replace"), place.path)

    def upload(self, local: Path, path: Path, *, lose_metadata: bool = False) -> None:
        """Makes `path` a copy of a local file or directory of any size, with its modes, links and mtimes."""
        lost = self._link.connection().upload_tree(_args.local_path(local), _args.path(path))
        check_metadata(lost, lose_metadata)

    def truncate(self, path: Path, size: int) -> None:
        """Cuts a file short or extends it with zeros. A missing one is created."""
        size = _args.integer("size", size)
        self._link.connection().truncate(_args.path(path), size)

    def delete(self, path: Path, *, recursive: bool = False) -> None:
        """Deletes a file or an empty directory; a missing one is no error.

        With `recursive` it also deletes each file below the path, one by one.
        """
        if recursive:
            self._link.connection().delete_tree(_args.path(path))
        else:
            self._link.connection().delete(_args.path(path))

    def delete_many(self, paths: Iterable[Path]) -> None:
        """Deletes files in order, without waiting for each."""
        self._link.connection().delete_many(_args.paths(paths))

    def rename(self, src: Path, dst: Path) -> None:
        """Moves a file or a directory atomically, as the session sees it. A file at `dst` is replaced."""
        self._link.connection().rename(_args.path(src), _args.path(dst))

    def copy(self, src: Path, dst: Path) -> None:
        """Like `rename`, but keeps the source. The two share their stored bytes."""
        self._link.connection().copy(_args.path(src), _args.path(dst))

    def mkdir(self, path: Path, mode: int | None = None) -> None:
        """Makes a directory that exists even while it is empty. One that is there takes only `mode`."""
        self._link.connection().mkdir(_args.path(path), _args.mode(mode))

    def symlink(self, target: Path, path: Path) -> None:
        """Makes `path` a symbolic link to `target`. The order is that of `os.symlink`."""
        self._link.connection().symlink(_args.path(target), _args.file_path(path))

    def set_attrs(
        self,
        path: Path,
        meta: Mapping[str, str | None] | None = None,
        *,
        mode: int | None = None,
        mtime_ns: int | None = None,
    ) -> None:
        """Changes the given attributes of a file, if it exists. A None in `meta` removes that key."""
        changes = _args.mode(mode), _args.mtime(mtime_ns), _args.meta(meta, removable=True)
        self._link.connection().set_attrs(_args.path(path), *changes)

    def flush(self, timeout: float | None = 30.0) -> None:
        """Waits until all that the session has written and seen is on disk at another site too.

        Raises FlushError if no other site confirms that in time.
        """
        self._link.connection().flush(_args.seconds(timeout))

    def flush_site(self, timeout: float | None = 30.0) -> None:
        """Like `flush`, for all that this site has acknowledged in the container, to any session."""
        self._link.connection().flush_site(_args.seconds(timeout))
        self._check_known()

    def site_token(self, timeout: float | None = 30.0) -> str:
        """Like `token`, for all that this site has acknowledged in the container, to any session."""
        token = self._link.connection().site_token(_args.seconds(timeout))
        self._check_known()
        return token

    def publish(self) -> None:
        """Waits until the writes so far are in the view of every session that opens later at this site."""
        self._link.connection().publish()

    def token(self) -> str:
        """A short string that names all that the session has written and seen."""
        return self._link.connection().token()

    def wait_for(self, token: str, timeout: float | None = 30.0) -> None:
        """Makes later views include what `token` names. Raises TimeoutError if that takes too long."""
        self._link.connection().wait_for(_args.text("token", token), _args.seconds(timeout))

    def catch_up(self, site: str | None = None, timeout: float | None = 30.0) -> None:
        """Waits until this site, with its mounts, shows all that the others, or `site`, have acknowledged.

        Raises TimeoutError, which names the site, once one has sent nothing of that for `timeout`.
        """
        name = None if site is None else _args.text("site", site)
        self._link.connection().catch_up(name, _args.seconds(timeout))

    def view(self, cut: str | None = None, timeout: float | None = 30.0) -> View:
        """Fixes the present view, or opens another view's `cut`, for which it waits like `wait_for`.

        Raises ExpiredError for a cut that is older than the retention window, unless a view has kept it.
        """
        wait, cut = _args.seconds(timeout), None if cut is None else _args.text("cut", cut)
        session, moment = self, (cut or "").partition("@@")[2]
        if moment and moment != self._link.moment and (self._link.moment or not self._link.cut):
            # A session has one time for all its reads. The view keeps this one open.
            session = self._open_beside(f"{self.container.partition('@')[0]}@@{moment}")
        return session._view_of(session._link.connection().view(cut, wait), wait)

    def _view_of(self, reader: _native.Reader, wait: float) -> View:
        leasing = None if self._link.cut else self._link
        return View(self, reader, lambda view: self._link.connection().view(view.cut, wait), leasing)

    def create_snapshot(self, name: str) -> Snapshot:
        """Names the container as it is now. Raises FileExistsError if the name is taken."""
        name = _args.text("name", name)
        self._check_known()
        return Snapshot(*self._link.connection().create_snapshot(name))

    def snapshots(self) -> builtins.list[Snapshot]:
        """The container's snapshots, oldest first."""
        return [Snapshot(*fields) for fields in self._link.connection().snapshots()]

    def snapshot(self, name: str) -> View:
        """The container as it was when the snapshot was made, at any site, until it is deleted."""

        def open_it(*_: View) -> _native.Reader:
            return self._link.connection().snapshot(_args.text("name", name))

        return View(self, open_it(), open_it)

    def delete_snapshot(self, name: str) -> None:
        """Raises FileNotFoundError if there is no such snapshot."""
        self._link.connection().delete_snapshot(_args.text("name", name))

    def _open_beside(self, container: str) -> Self:
        config, _, timeout, _ = self._link._opening
        return type(self)(config, container, timeout)

    def lost(self) -> builtins.list[LostWrite]:
        """The container's writes that are stored and do not show, and the files that were not saved."""
        listed = _native.Lost.list(self._link.connection())
        return [LostWrite(it[0], decode(it[1]), *it[2:]) for it in listed]

    def get_lost(self, write: LostWrite | str) -> bytes:
        """The copy of one of those, or of the one with this id."""
        return b"".join(_native.Lost.chunks(self._link.connection(), _which(write)))

    def download_lost(self, write: LostWrite | str, local: Path) -> None:
        """Like `get_lost`, into a local file of any size."""
        _native.Lost.download(self._link.connection(), _which(write), _args.local_path(local))

    def dismiss_lost(self, *writes: LostWrite | str) -> None:
        """Takes them off the list at every site, and gives up their bytes."""
        _native.Lost.dismiss(self._link.connection(), [_which(write) for write in writes])

    def watch(
        self, prefix: Path = "", timeout: float | None = None, *, since: str | None = None
    ) -> Iterator[Event]:
        """What exists at or below `prefix`, then each path that changes.

        It ends after `timeout` quiet seconds. With `since`, a cut, it gives only what changed after that.
        """
        quiet = _args.seconds(timeout)
        start = None if since is None else self.view(since)._reader()
        return self._link.connection().watch(_args.path(prefix), start, quiet)

    def follow(self, path: Path, timeout: float | None = None) -> Follower:
        """A file from its start, then each append exactly once. It ends after `timeout` quiet seconds.

        It waits for a missing file, and starts over when the file is replaced. If it was unread for over
        the retention window after that, and may have missed appends, it raises ExpiredError once.
        """
        return self._link.connection().follow(_args.path(path), _args.seconds(timeout))

    def status(self) -> dict[str, Any]:
        """The site's account of itself, as `plait status --json` prints it."""
        status: dict[str, Any] = json.loads(self._link.connection().status_json())
        return status

    @property
    def closed(self) -> bool:
        return self._link.closed

    def close(self) -> None:
        """Waits until the session's writes are published, and ends it."""
        self._link.close(wait=True)

    def abort(self) -> None:
        """Ends the session at once. Its acknowledged writes still get published."""
        self._link.close(wait=False)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: type[BaseException] | None, *_: object) -> None:
        if kind is None:
            self.close()
        elif issubclass(kind, KeyboardInterrupt):
            self.abort()
        else:
            # A failure to close must not hide the exception that is on its way.
            with contextlib.suppress(Error):
                self.close()

    def __repr__(self) -> str:
        return f"<plait.Session on {self.container!r} at {self.site}{', closed' if self.closed else ''}>"
