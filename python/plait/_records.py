"""What reads return. The native module fills in each field of `Stat` and `Event` by name."""

from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Literal, NamedTuple, TypeAlias

if TYPE_CHECKING:
    from ._native import Lost

Kind: TypeAlias = Literal["file", "directory", "symlink", "fifo", "socket"]
Form: TypeAlias = Literal[
    "file", "appends", "writes", "symlink", "directory", "delete", "attributes", "snapshot"
]
Purpose: TypeAlias = Literal["file", "edit", "new", "directory", "removal"]
Occupant: TypeAlias = Literal["replace", "narrow", "refuse"]


@dataclass(slots=True)
class Stat:
    """A file or a directory at one cut."""

    path: str
    """The full path in the container."""
    kind: Kind
    size: int
    mtime_ns: int
    """The same at every site. In `stat`, and not in a listing, a directory's follows its entries."""
    mode: int
    """Permission bits."""
    meta: dict[str, str]

    @property
    def mtime(self) -> float:
        """Seconds since the Unix epoch."""
        return self.mtime_ns / 1e9

    @property
    def is_dir(self) -> bool:
        return self.kind == "directory"

    @property
    def is_symlink(self) -> bool:
        return self.kind == "symlink"


class Place(NamedTuple):
    """Where a write belongs, once links are followed, and what is there."""

    path: str
    stat: Stat | None

    @property
    def mode(self) -> int | None:
        return self.stat.mode if self.stat else None


@dataclass(slots=True)
class Event:
    """A path's state at a new cut."""

    path: str
    kind: Literal["write", "delete"]
    stat: Stat | None
    """None after a delete."""


@dataclass(slots=True)
class Snapshot:
    """A named state of a container."""

    name: str
    """As it was given, or `full_name` if an earlier snapshot was given that name too."""
    full_name: str
    """NAME~ID, which never means another snapshot."""
    created_ns: int


@dataclass(slots=True)
class LostWrite:
    """One session's writes to one path that are stored and do not show."""

    id: str
    """The same at every site."""
    path: str
    user: str | None
    time_ns: int
    """Of the last write."""
    why: str
    form: Form
    """What its copy is."""
    size: int
    """Of its copy."""
    _found: "Lost" = field(repr=False, compare=False)

    @property
    def time(self) -> float:
        """Seconds since the Unix epoch."""
        return self.time_ns / 1e9


def decode(path: bytes) -> str:
    return path.decode("utf-8", "surrogateescape")
