"""A container's past: who changed what, reading as of a time, and bringing files back."""

from abc import ABC, abstractmethod
from dataclasses import dataclass
from datetime import UTC, datetime
from typing import NamedTuple, Self, TypeAlias

from . import _args, _native
from ._args import Path
from ._link import Link
from ._records import decode
from .errors import ArgumentTypeError, InvalidError


@dataclass(slots=True)
class Change:
    """One change of a path."""

    path: str
    time_ns: int
    """When it was made."""
    user: str | None
    site: str
    change: str
    """put, append, write, truncate, attributes, mkdir, symlink, link, rename or delete."""
    removes: bool
    """It is a delete, or a rename at its old path."""
    bytes: int
    """How many it wrote."""

    @property
    def time(self) -> float:
        """Seconds since the Unix epoch. That is rounded, so give `at` the change itself."""
        return self.time_ns / 1e9


@dataclass(slots=True)
class Conflict:
    """A path that several sites changed without seeing each other."""

    path: str
    sides: list[Change]
    """Each site's last such change, oldest first."""
    possible: bool = False
    """It is not known whether the later side had seen the earlier."""


class Restored(NamedTuple):
    """Counts of files, links and directories."""

    restored: int
    kept: int
    """Those whose path has something else now, which stays."""


When: TypeAlias = str | float | datetime | Change


def _when(value: When) -> int | str:
    if isinstance(value, Change):
        return value.time_ns
    if isinstance(value, str):
        return _args.text("time", value)
    if isinstance(value, bool) or not isinstance(value, int | float | datetime):
        raise ArgumentTypeError(
            f"a time must be a str, seconds, a datetime or a Change, not {type(value).__name__}"
        )
    try:
        moment = value if isinstance(value, datetime) else datetime.fromtimestamp(value, UTC)
        return moment.astimezone(UTC).isoformat()
    except (OverflowError, OSError, ValueError):
        raise InvalidError(f"{value!r} is not a time in seconds since the Unix epoch") from None


def _change(fields: "_native._Change") -> Change:
    return Change(decode(fields[0]), *fields[1:])


class Historical(ABC):
    """A session's calls about the past."""

    _link: Link

    @abstractmethod
    def _open_beside(self, container: str) -> Self: ...

    def history(self, path: Path = "") -> list[Change]:
        """The changes at and below `path` that history has, oldest first."""
        return [_change(it) for it in _native.History.changes(self._link.connection(), _args.path(path))]

    def last_change(self, path: Path) -> Change | None:
        """Who last changed a file, and where. None for a directory that exists only through its files."""
        last = _native.History.last_change(self._link.connection(), _args.path(path))
        return _change(last) if last else None

    def conflicts(self, *, possible: bool = False) -> list[Conflict]:
        """The files that two sites replaced or changed in place without seeing each other.

        With `possible`, also those where one followed the other too closely to tell.
        """
        return [
            Conflict(decode(sides[0][0]), [_change(it) for it in sides], is_possible)
            for sides, is_possible in _native.History.conflicts(self._link.connection())
            if possible or not is_possible
        ]

    def at(self, time: When, side: str | None = None) -> Self:
        """A new session that only reads, and sees the container as it was at `time`.

        That is RFC 3339, such as "2h ago", a datetime, seconds since the Unix epoch, or just after a Change.
        With `side`, each file is as that site saw it when it last changed the file.
        Raises ExpiredError if history does not go back so far.
        """
        name = _native.History.name_at(
            self._link.connection(), _when(time), None if side is None else _args.text("side", side)
        )
        self._link.connection().publish()
        return self._open_beside(name)

    def restore(self, path: Path, at: When, *, overwrite: bool = False, side: str | None = None) -> Restored:
        """Brings back what was at and below `path` at that time, and is missing now.

        It replaces files only with `overwrite`, and removes none.
        """
        name, past = _args.path(path), self.at(at, side)._link
        try:
            counts = _native.History.restore(
                self._link.connection(), past.connection(), name, bool(overwrite)
            )
        finally:
            past.close(wait=False)
        return Restored(*counts)
