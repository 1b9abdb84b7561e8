"""Writes through `simplecache::`, which uploads its local file at any close, even after a failure."""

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
        if attempt is None or attempt.is_good():
            commit(self)
        else:
            self.discard()

    LocalTempFile.__init__, LocalTempFile.commit = guarded_begin, guarded_commit
