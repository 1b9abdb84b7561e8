"""Writes through `simplecache::`, which uploads its local file at any close, even after a failure."""

import contextlib
from typing import Any

from fsspec.implementations.cached import LocalTempFile

from .._saving import Attempt
from ._base import Base


def guard_cached_writes() -> None:
    """Leaves other file systems' files alone."""
    begin, commit = LocalTempFile.__init__, LocalTempFile.commit

    def guarded_begin(self: LocalTempFile, *args: Any, **options: Any) -> None:
        begin(self, *args, **options)
        is_ours = isinstance(getattr(self.fs, "fs", self.fs), Base)
        self.plait_attempt = Attempt(self.path) if is_ours else None

    def guarded_commit(self: LocalTempFile) -> None:
        attempt = vars(self).get("plait_attempt")
        with contextlib.ExitStack() as unsaved:
            unsaved.callback(self.discard)
            if attempt and not attempt.is_good():
                return
            unsaved.pop_all()
        commit(self)

    def write(self: LocalTempFile, data: Any) -> int:
        if attempt := vars(self).get("plait_attempt"):
            attempt.note_write()
        return int(self.fh.write(data))

    LocalTempFile.write = write
    LocalTempFile.__init__, LocalTempFile.commit = guarded_begin, guarded_commit
