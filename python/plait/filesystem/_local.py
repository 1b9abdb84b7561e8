"""The local side of a download."""

import contextlib
import errno
import fcntl
import os
import secrets
import shutil
import signal
import tempfile
from collections.abc import Iterator
from typing import Any

from .. import _args, _native
from .._records import Stat


@contextlib.contextmanager
def local_copy(stat: Stat, local: Any) -> Iterator[Any]:
    """Where to write. A local file changes only once its bytes are all here, and a new one is no
    easier to read than the original.
    """
    _native.check_local_links(name := _args.local_path(local))
    old = None if stat.is_dir else _native.replaceable_file(name)
    if old:
        with _replacing(old) as partial:
            yield partial
    elif stat.is_dir or os.path.lexists(name):
        yield local
    else:
        os.makedirs(os.path.dirname(name) or ".", exist_ok=True)
        with _beside(name, stat.mode & 0o777 | 0o200) as partial:
            yield partial
            os.replace(partial, name)


def name_beside(name: str) -> str:
    return os.path.join(os.path.dirname(name), f".plait-{secrets.token_hex(8)}")


@contextlib.contextmanager
def _beside(name: str, mode: int) -> Iterator[str]:
    partial = name_beside(name)
    try:
        os.close(os.open(partial, os.O_CREAT | os.O_EXCL | os.O_WRONLY, mode))
        yield partial
    finally:
        with contextlib.suppress(OSError):
            os.remove(partial)


@contextlib.contextmanager
def _replacing(old: str) -> Iterator[str]:
    """The file keeps its attributes and its other names, and may be open."""
    os.close(os.open(old, os.O_WRONLY))
    is_folder_open = os.access(os.path.dirname(old), os.W_OK, effective_ids=True)
    with _beside(old if is_folder_open else f"{tempfile.gettempdir()}/", 0o600) as partial:
        yield partial
        if not _swap(partial, old):
            _overwrite(partial, old)


def _swap(new: str, old: str) -> bool:
    """Renames, which is atomic, unless that would change more than the file's bytes. Whether it did."""
    with contextlib.suppress(OSError):
        with open(old, "rb") as file:
            # Only a file that nobody else has open gets a lease. Its usual signal would end the process.
            fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_UNLCK)
            stat = os.fstat(file.fileno())
        if stat.st_nlink > 1:
            return False
        os.chown(new, stat.st_uid, stat.st_gid)
        wanted, present = ({key: os.getxattr(it, key) for key in os.listxattr(it)} for it in (old, new))
        for key in present.keys() - wanted.keys():
            os.removexattr(new, key)
        for key, value in wanted.items() - present.items():
            os.setxattr(new, key, value)
        os.chmod(new, stat.st_mode & 0o777)
        os.replace(new, old)
        return True
    return False


def _overwrite(new: str, old: str) -> None:
    """It takes all the space before it changes a byte, and finishes if it is interrupted."""
    size, old_size = os.path.getsize(new), os.path.getsize(old)
    with open(new, "rb") as source, open(os.open(old, os.O_WRONLY), "wb") as target:

        def copy() -> None:
            source.seek(0)
            target.seek(0)
            shutil.copyfileobj(source, target)
            target.truncate()

        try:
            _reserve(target.fileno(), size)
        except BaseException:
            target.truncate(old_size)
            raise
        try:
            copy()
        except BaseException:
            copy()
            raise


def _reserve(file: int, size: int) -> None:
    """Writes the zeros of all holes below `size`. Not every file system has `fallocate`."""
    old_size, start = os.fstat(file).st_size, 0
    while start < size:
        start, end = os.lseek(file, start, os.SEEK_HOLE) if start < old_size else start, size
        try:
            end = min(size, os.lseek(file, start, os.SEEK_DATA))
        except OSError as error:
            if error.errno != errno.ENXIO:
                raise
        while start < end:
            start += os.pwrite(file, bytes(min(end - start, 1 << 20)), start)
