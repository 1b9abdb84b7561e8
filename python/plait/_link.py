"""A session's connection, which a forked child replaces with one of its own."""

import contextlib
import os
import weakref
from collections.abc import Callable
from typing import TypeVar

from . import _deferral, _native
from ._forks import Lock
from .errors import ClosedError, ConfigError, ExpiredError, NotFoundError

T = TypeVar("T")


def same_snapshot(reopen: Callable[[], T], cut_of: Callable[[T], str], cut: str) -> T:
    """Opens again what was at `cut`. A snapshot's name may be gone by now, or mean another."""
    try:
        if cut_of(opened := reopen()) == cut:
            return opened
    except NotFoundError:
        pass  # zarr would take it for a chunk that was never written.
    raise ExpiredError("the snapshot that the parent process had open was deleted")


class Link:
    """In a child, the first use opens a new session that carries on from what the parent had seen."""

    def __init__(
        self, config: _native.Config, container: str, timeout: float, early: bool, after: str | None
    ) -> None:
        self._reload: Callable[[], _native.Config] | None = None
        self._connection = _native.Connection(config, container, timeout, early, None, after)
        self.moment = self._connection.moment()
        """The time that a session on the past is at. Unlike "2h ago", it means the same in a child."""
        if self.moment:
            container = f"{container.partition('@')[0]}@@{self.moment}"
        self._opening = (config, container, timeout, early)
        self._past: _native.Past | None = None
        self.cut = self._connection.latest().cut()
        """Empty unless the session is on a snapshot or the past."""
        self._lock = Lock()
        self.closed = False
        _links.add(weakref.ref(self, _links.discard))

    def share(self, reload: Callable[[], _native.Config]) -> None:
        """A shared one has no owner to open another when it ends, so it does that itself.

        It is a file system's, whose writes the site's mounts show once they are published.
        """
        self._reload = reload
        self._connection.publish_to_mounts()

    def connection(self) -> _native.Connection:
        if self.closed:
            raise ClosedError("the session is closed")
        _deferral.catch_up()
        if self._is_spent():
            with self._lock():
                if self._is_spent():
                    self.bequeath()
                    self._renew_config()
                    self._connection = same_snapshot(
                        lambda: _native.Connection(*self._opening, self._past, None),
                        lambda it: it.latest().cut(),
                        self.cut,
                    )
                    if self._reload:
                        self._connection.publish_to_mounts()
        return self._connection

    def _renew_config(self) -> None:
        """The client file may have been issued again. If it is gone, the old credentials may still do."""
        with contextlib.suppress(ConfigError):
            if self._reload and (config := self._reload()).site == self._opening[0].site:
                self._opening = (config, *self._opening[1:])

    def _is_spent(self) -> bool:
        return not self._connection.is_ours() or (self._reload is not None and self._connection.has_ended())

    def close(self, wait: bool) -> None:
        self.closed = True
        if self._connection.is_ours() and _deferral.has_files:  # They may need it until the process ends.
            if wait:
                self._connection.publish()
        elif self._connection.is_ours():
            try:
                if wait:
                    self._connection.close()
            finally:
                self._connection.abort()

    def hold(self, holds: list[_native.Hold]) -> None:
        """Leases them in a forked child, through a session that shares no descriptors with the program."""
        if not self.closed:
            _native.hold(*self._opening[:3], holds)

    def bequeath(self) -> None:
        if self._connection.is_ours():
            self._past = self._connection.bequest()


class LinkWithTimeout:
    """Stands for a link, and gives its calls another time-out."""

    def __init__(self, link: Link, timeout: float) -> None:
        self._link, self._timeout = link, timeout

    def __getattr__(self, name: str) -> object:
        return getattr(self._link, name)

    def connection(self) -> _native.Connection:
        return self._link.connection().with_timeout(self._timeout)


# Not a WeakSet, whose iteration fails if another thread adds to it.
_links: set["weakref.ref[Link]"] = set()


def _live() -> list[Link]:
    return [link for reference in _links.copy() if (link := reference())]


def _before_fork() -> None:
    for link in _live():
        link.bequeath()


os.register_at_fork(before=_before_fork)
