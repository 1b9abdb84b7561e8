"""Shared data containers for workflows that span datacenters.

    with plait.connect("arden.toml", "halcyon") as session:
        session.put("run7/reads.fq", b"ACGT")
        session.flush()

Calls block, release the GIL, can be interrupted, and are safe from several threads and after a fork.
"""

from ._history import Change, Conflict, Restored
from ._native import VERSION as __version__
from ._native import Follower
from ._reading import View
from ._records import Event, LostWrite, Snapshot, Stat
from ._search import Usage
from ._session import Session, connect
from ._streams import Writer
from .errors import (
    ArgumentTypeError,
    ClosedError,
    ConfigError,
    DeniedError,
    EndedNoSpaceError,
    Error,
    ExistsError,
    ExpiredError,
    FlushError,
    InvalidError,
    IsDirectoryError,
    LinkError,
    LocalError,
    LostError,
    NoSnapshotError,
    NoSpaceError,
    NotDirectoryError,
    NotEmptyError,
    NotFoundError,
    QuotaError,
    StaleError,
    UnavailableError,
    WaitTimeoutError,
)

__all__ = [
    "ArgumentTypeError",
    "Change",
    "ClosedError",
    "ConfigError",
    "Conflict",
    "DeniedError",
    "EndedNoSpaceError",
    "Error",
    "Event",
    "ExistsError",
    "ExpiredError",
    "FlushError",
    "Follower",
    "InvalidError",
    "IsDirectoryError",
    "LinkError",
    "LocalError",
    "LostError",
    "LostWrite",
    "NoSnapshotError",
    "NoSpaceError",
    "NotDirectoryError",
    "NotEmptyError",
    "NotFoundError",
    "QuotaError",
    "Restored",
    "Session",
    "Snapshot",
    "StaleError",
    "Stat",
    "UnavailableError",
    "Usage",
    "View",
    "WaitTimeoutError",
    "Writer",
    "__version__",
    "connect",
]
