"""The local side of a download."""

import contextlib
import os
import secrets
import shutil
import tempfile
from collections.abc import Iterator
from typing import Any

from .. import _native
from .._records import Stat


@contextlib.contextmanager
def local_copy(stat: Stat, local: Any) -> Iterator[Any]:
    """Where to write. A local file changes only once its bytes are all here, and a new one is no
    easier to read than the original.
    """
    _native.check_local_links(name := os.fsdecode(local))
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


@contextlib.contextmanager
def _beside(name: str, mode: int) -> Iterator[str]:
    partial = os.path.join(os.path.dirname(name), f".plait-{secrets.token_hex(8)}")
    try:
        os.close(os.open(partial, os.O_CREAT | os.O_EXCL | os.O_WRONLY, mode))
        yield partial
    finally:
        with contextlib.suppress(OSError):
            os.remove(partial)


@contextlib.contextmanager
def _replacing(old: str) -> Iterator[str]:
    """Not by a rename: the file keeps its attributes and its other names, and may be open."""
    os.close(os.open(old, os.O_WRONLY))
    is_folder_open = os.access(os.path.dirname(old), os.W_OK, effective_ids=True)
    with _beside(old if is_folder_open else f"{tempfile.gettempdir()}/", 0o600) as partial:
        yield partial
        shutil.copyfile(partial, old)
