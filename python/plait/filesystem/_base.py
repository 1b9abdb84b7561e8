"""From names to sessions and paths."""

import contextlib
import itertools
import os
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from typing import Any, NamedTuple, Self

from fsspec import AbstractFileSystem
from fsspec.utils import stringify_path

from .. import _args, _native
from .._reading import View
from .._session import Session
from ..errors import Error, UnavailableError
from ._sessions import DefaultConfig, Sessions, SharedSession

BATCH = 256
"""So many small files of a copy are in memory at once."""

_QUESTIONS = 3
"""A call that has asked so often about names in a container asks about all of it."""


class Pair(NamedTuple):
    name: str
    container: str
    path: str
    other: Any
    """The other end of the copy."""


class DirectoryName(str):
    """A name that ended in `/`. fsspec needs that stripped, and it must still not pass for a file's."""

    def encode(self, encoding: str = "utf-8", errors: str = "strict") -> bytes:
        """pyarrow passes a name through C++ this way, and what comes back is a plain `str`."""
        return f"{self}/".encode(encoding, errors)


class Separator(str):
    def join(self, parts: Iterable[str], /) -> str:
        """Dask splits a data set's name from its parent's, and joins them again. A container has none."""
        match parts := list(parts):
            case ["", container] if "/" not in container:
                return container
        return super().join(parts)


@dataclass
class _Call:
    """A call that consists of many."""

    fresh: dict[str, tuple[SharedSession, list[set[str]]]] = field(default_factory=dict)
    """For each container, the paths of each question about the writes that had returned."""
    unsettled: SharedSession | None = None
    views: dict[str, View] | None = None
    """Those that all its reads use, if it reads one cut."""
    asked: _native.Asked | None = None
    """What it has asked other sites, if it reads whole files."""
    were_dirs: dict[str, bool] = field(default_factory=dict)
    """Whether the target of such a copy was a directory before its first attempt."""


class Base(AbstractFileSystem):
    protocol = "plait"
    sep = Separator("/")
    # fsspec reuses an instance whose options are equal, and the variable is one of them.
    _default_config = DefaultConfig()
    _extra_tokenize_attributes = ("_default_config",)
    _call: _Call | None = None
    """Only the stand-in that `_as_one_call` gives has one."""

    def __init__(
        self,
        config: str | os.PathLike[str] | None = None,
        after: str | None = None,
        flush: bool = False,
        timeout: float = 30.0,
        **options: Any,
    ) -> None:
        super().__init__(**options)
        self._sessions = Sessions(config, after, timeout)
        self._flush, self._timeout = flush, timeout

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        if isinstance(path, list):
            return [cls._strip_protocol(it) for it in path]
        name = super()._strip_protocol(path)
        has_slash = isinstance(path, DirectoryName) or stringify_path(path).endswith("/")
        return DirectoryName(name) if has_slash else name

    def session(self, container: str) -> Session:
        """The session that this file system uses for `container`.

        Its `token` and `flush` cover all that any process at this site has written to the container.
        """
        return self._sessions.on(container)

    def _fresh(self, container: str, *paths: str) -> SharedSession:
        """The session, whose views now have the writes that have returned: to `paths`, if any are given."""
        fresh = self._call.fresh if self._call else {}
        if container not in fresh:
            fresh[container] = self._sessions.on(container), []
        session, questions = fresh[container]
        known = set().union(*questions)
        if "" not in known and (new := set(paths or [""]) - known):
            new = new if len(questions) < _QUESTIONS else {""}
            session._link.connection().await_present(_args.paths(new))
            questions.append(new)
        return session

    @contextlib.contextmanager
    def _as_one_call(self) -> Iterator[Self]:
        """A stand-in that asks about each name once, and publishes a run of writes to one at its end.

        Signal handlers and callbacks that run meanwhile never get hold of it, so their calls are whole.
        """
        if self._call:
            yield self
            return
        stand_in = object.__new__(type(self))
        stand_in.__dict__.update(vars(self))
        stand_in._call = call = _Call()
        try:
            yield stand_in
        except Exception as error:
            if call.unsettled and not isinstance(error, UnavailableError):
                with contextlib.suppress(Error):
                    self._settle_now(call.unsettled)
            raise
        finally:
            stand_in._call = None
        if call.unsettled:
            self._settle_now(call.unsettled)

    @contextlib.contextmanager
    def _at_one_cut(self) -> Iterator[Self]:
        """A stand-in whose reads of a container all use one view."""
        with self._as_one_call() as fs:
            call = fs._call
            assert call
            if call.views is not None:
                yield fs
                return
            call.views = {}
            try:
                yield fs
            finally:
                views, call.views = call.views, None
                for view in views.values():
                    view.close()

    def _shared_view(self, container: str) -> View | None:
        if not (call := self._call) or call.views is None:
            return None
        if container not in call.views:
            call.views[container] = self._new_view(container)
        return call.views[container]

    def _view(self, container: str, *paths: str) -> contextlib.AbstractContextManager[View]:
        shared = self._shared_view(container)
        return contextlib.nullcontext(shared) if shared else self._new_view(container, *paths)

    def _new_view(self, container: str, *paths: str) -> View:
        return self._fresh(container, *paths).view()._asking(self._call.asked if self._call else None)

    def _split(self, name: str) -> tuple[str, str]:
        name = self._strip_protocol(name)
        container, _, path = name.partition("/")
        return container, f"{path}/" if path and isinstance(name, DirectoryName) else path

    def _locate(self, name: str) -> tuple[SharedSession, str]:
        container, path = self._split(name)
        return self._fresh(container, path), path

    def _grouped(self, names: Iterable[str]) -> dict[SharedSession, dict[str, str]]:
        """For each container's session, the path that each name has there."""
        groups = self._by_container(names)
        return {self._fresh(container, *group.values()): group for container, group in groups.items()}

    def _in_batches(self, remote: list[str], other: list[str]) -> Iterator[tuple[SharedSession, list[Pair]]]:
        """Runs of names in one container, each with its path there and its partner."""
        pairs = (
            Pair(name, *self._split(name), partner) for name, partner in zip(remote, other, strict=False)
        )
        for container, run in itertools.groupby(pairs, lambda pair: pair.container):
            while batch := list(itertools.islice(run, BATCH)):
                self._turn_to(session := self._fresh(container, *(pair.path for pair in batch)))
                yield session, batch

    def _turn_to(self, session: SharedSession) -> None:
        """What the call has written to another container shows first, at every site."""
        if (call := self._call) and (earlier := call.unsettled) and earlier is not session:
            call.unsettled = None
            self._settle_now(earlier)
            session._link.connection().carry_on_from(earlier._link.connection())

    def _by_container(self, names: Iterable[str]) -> dict[str, dict[str, str]]:
        groups: dict[str, dict[str, str]] = defaultdict(dict)
        for name in names:
            container, path = self._split(name)
            groups[container][name] = path
        return groups

    def _settle(self, session: SharedSession) -> None:
        if not (call := self._call):
            return self._settle_now(session)
        earlier, call.unsettled = call.unsettled, session
        if earlier and earlier is not session:
            self._settle_now(earlier)

    def _settle_now(self, session: SharedSession) -> None:
        if self._flush:
            Session.flush(session, self._timeout)  # Only its own writes.
        session.publish()


def is_ours(fs: object) -> bool:
    """Whether it is Plait's file system, or a chain of wrappers around that.

    Only a real file system is asked what it wraps. A mock would invent that, and may lie about its class.
    """
    passed: list[object] = []
    while issubclass(type(fs), AbstractFileSystem) and all(fs is not it for it in passed):
        if isinstance(fs, Base):
            return True
        passed.append(fs)
        own = object.__getattribute__(fs, "__dict__")  # A cache passes `vars` on.
        fs = own.get("fs", own.get("sync_fs"))
    return False
