"""Transactions, which hold back the files that are written in them."""

from collections import defaultdict
from typing import Any

from fsspec.transaction import Transaction

from ..errors import InvalidError


def refuse_nesting() -> InvalidError:
    return InvalidError("this file system is in a transaction already")


class CheckedTransaction(Transaction):
    """Commits nothing if any file is unfinished, or if the files cannot all have their paths."""

    _is_entered = False

    def __enter__(self) -> Any:
        if self._is_entered or (self.fs._intrans and self.files):
            raise refuse_nesting()
        self._is_entered = True
        return super().__enter__()

    def complete(self, commit: bool = True) -> None:
        try:
            if commit:
                self._check()
        except BaseException:
            super().complete(commit=False)
            raise
        super().complete(commit)

    def _check(self) -> None:
        paths = defaultdict(list)
        for file in self.files:
            # A wrapper may still hold the last of its bytes.
            if not file.closed or (file.was_dropped and not file.is_complete):
                raise InvalidError(f"{file.path!r} was not closed, so the transaction saved nothing")
            if file.is_complete:
                paths[file.session].append(file.place.path)
        for session, group in paths.items():
            session._places(group, "file")
