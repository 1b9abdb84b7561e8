"""The sessions behind file systems."""

import functools
import os
import weakref
from collections.abc import Callable, Iterator

from .. import _args
from .._link import LinkWithTimeout
from .._reading import View
from .._records import decode
from .._session import Session, load_config
from .._streams import Writer
from ..errors import ExpiredError, NoSnapshotError, NotFoundError


class SharedSession(Session):
    """A file system's session. Its token and its flush cover the container's other writers at this site too,
    since a library such as Dask spreads one job's writes over many processes.
    """

    def token(self) -> str:
        return self.site_token()

    def flush(self, timeout: float | None = 30.0) -> None:
        self.flush_site(timeout)

    def _with_timeout(self, timeout: float) -> "SharedSession":
        if (timeout := _args.seconds(timeout)) == self._link._opening[2]:
            return self
        twin = object.__new__(SharedSession)
        vars(twin).update(vars(self), _link=LinkWithTimeout(self._link, timeout))
        return twin

    def _is_current(self) -> bool:
        """False once it is closed, or its snapshot has lost its name.

        One on the past serves one call: "now" moves on, and earlier writes may still arrive.
        """
        if self._link.moment:
            return False
        if self.closed or not self._link.cut:
            return not self.closed
        try:
            return self._link.connection().snapshot(self.container.partition("@")[2]).cut() == self._link.cut
        except (NotFoundError, ExpiredError):
            return False

    def _present_view(self, path: str, timeout: float) -> View:
        """A view with every write to `path` that has returned at the site."""
        if self._link.cut:
            return self.view(None, timeout)
        return self._view_of(self._link.connection().present_view(_args.path(path)), _args.seconds(timeout))

    def _open_append(self, path: str) -> tuple[str, Callable[[bytes], None], int]:
        """Where the name leads, a call that appends there, and the size. A missing file is created."""
        appender = self._link.connection().appender(_args.file_path(path))
        return decode(appender.path), appender.append, appender.size

    def _copy_from(self, view: View, source: str, target: str) -> None:
        """Copies a file or a tree from a view of another container."""
        self._link.connection().copy_from(view._reader(), _args.path(source), _args.path(target))

    def _copy_file_from(self, reader: Session, view: View, source: str, target: str) -> None:
        """Like `_copy_from`, for a file whose copy is dated now. The view is `reader`'s."""
        stat = view.stat(source, follow_symlinks=True)
        if stat.kind != "file":
            return self._copy_from(view, stat.path, target)
        file = Writer(self._upload(target, _args.attrs("file", stat.meta, stat.mode), "narrow"), target)
        try:
            file.writelines(view.chunks(stat.path))
            self._link.connection().carry_on_from(reader._link.connection())
            file._save()
        finally:
            file.discard()


def above_all(path: str) -> Iterator[str]:
    while path := path.rpartition("/")[0]:
        yield path


_Key = tuple[str | None, str | None, str]
# fsspec makes a file system for each thread. They share sessions, so that a process reads its own writes.
_shared: "weakref.WeakValueDictionary[_Key, SharedSession]" = weakref.WeakValueDictionary()


class DefaultConfig:
    """A class attribute with the present value of PLAIT_CONFIG."""

    def __get__(self, *_: object) -> str | None:
        return os.environ.get("PLAIT_CONFIG") or None


class Sessions:
    """One session for each container, opened on first use."""

    _default_config = DefaultConfig()

    def __init__(self, config: str | os.PathLike[str] | None, after: str | None, timeout: float) -> None:
        named = self._default_config if config is None else config
        self._config = None if named is None else os.path.abspath(named)
        self._after, self._timeout = after, timeout
        self._held: dict[str, tuple[SharedSession, SharedSession]] = {}
        """Each shared session, and the same with this time-out."""

    def on(self, container: str) -> SharedSession:
        # A snapshot may exist only once the token's writes do, and its session never moves on.
        key = (self._config, self._after if "@" in container else None, container)
        session = _shared.get(key)
        if session is None or not session._is_current():
            opened = self._connect(container)
            if session is not None:
                _shared[key] = opened
            session = _shared.setdefault(key, opened)
        if not (held := self._held.get(container)) or held[0] is not session:
            held = session, session._with_timeout(self._timeout)
            if self._after is not None and "@" not in container:
                held[1].wait_for(self._after, self._timeout)
            self._held[container] = held
        return held[1]

    def _connect(self, container: str) -> SharedSession:
        load = functools.partial(load_config, self._config)
        try:
            session = SharedSession(load(), container, self._timeout, after=self._after)
        except NotFoundError as error:
            # zarr takes a FileNotFoundError for a chunk that was never written, and reads zeros.
            raise NoSnapshotError(error.strerror) from None
        session._link.share(load)
        return session
