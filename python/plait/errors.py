"""Every failure is a `plait.Error`, and also the built-in exception that fits it."""

import errno
import os


class Error(Exception):
    """The base of all of Plait's exceptions."""


class NotFoundError(Error, FileNotFoundError):
    """There is no such file or snapshot."""


class IsDirectoryError(Error, IsADirectoryError):
    """The path is a directory, and the call needs a file."""


class NotDirectoryError(Error, NotADirectoryError):
    """The path treats a file as a directory."""


class LinkError(Error, OSError):
    """The path leads through a loop of symbolic links, or through one that leaves the container."""


class NotEmptyError(Error, OSError):
    """The directory has files in it."""


class NoSnapshotError(Error, OSError):
    """A `plait://` URL names a snapshot that this site lacks, so nothing is known of the files in it."""


class ExistsError(Error, FileExistsError):
    """The path, or the snapshot's name, is taken."""


class InvalidError(Error, ValueError):
    """The request is malformed or past a limit, and changed nothing."""


class ArgumentTypeError(Error, TypeError):
    """An argument has the wrong type."""


class ConfigError(Error, ValueError):
    """The client file is missing or broken."""


class DeniedError(Error, PermissionError):
    """The credentials do not allow this."""


class NoSpaceError(Error, OSError):
    """The write was refused for lack of room. It changed nothing, unless the session has ended too."""


class QuotaError(NoSpaceError):
    """The write would take the container past its quota."""


class UnavailableError(Error, ConnectionError):
    """The site did not answer in time. A write may still take effect, before the session's later ones."""


class WaitTimeoutError(Error, TimeoutError):
    """This site did not show a token or a cut in time."""


class FlushError(Error):
    """No other site confirmed the writes. They are safe at this site, and stay queued for shipping."""


class LostError(Error, OSError):
    """An operator declared every copy of the bytes gone."""


class ExpiredError(Error, OSError):
    """A view or an unfinished write is older than the retention window, or a claim to a path has run out."""


class StaleError(Error, OSError):
    """The open file has been replaced, deleted or renamed, so a write to it has no effect."""


class ClosedError(Error, ValueError):
    """The session, view or iterator can do no more."""


class EndedNoSpaceError(NoSpaceError, ClosedError):
    """There was no room for a write that may be partly stored, so the session has ended."""


class LocalError(Error, OSError):
    """A local file could not be read or written."""


_BY_ERRNO: dict[int, type[Error]] = {
    errno.ENOENT: NotFoundError,
    errno.EISDIR: IsDirectoryError,
    errno.ENOTDIR: NotDirectoryError,
    errno.ELOOP: LinkError,
    errno.ENOTEMPTY: NotEmptyError,
    errno.EEXIST: ExistsError,
    errno.ESTALE: StaleError,
    errno.EACCES: DeniedError,
    errno.ENOSPC: NoSpaceError,
    errno.EDQUOT: QuotaError,
}


def _from_errno(number: int, path: str) -> Error:
    return _BY_ERRNO.get(number, LocalError)(number, os.strerror(number), path)


def _about(errno_name: str, path: bytes) -> Error:
    return _from_errno(getattr(errno, errno_name), path.decode("utf-8", "surrogateescape"))


def _named(name: str, message: str) -> Error:
    kind: type[Error] = globals()[name]
    numbers = [number for number, listed in _BY_ERRNO.items() if issubclass(kind, listed)]
    return kind(*numbers[-1:], message)
