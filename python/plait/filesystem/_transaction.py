"""Transactions, which hold back the files that are written in them."""

import contextlib
from collections import defaultdict
from typing import Any

from fsspec.transaction import Transaction

from .._saving import keep_and_tell, warn_unsaved
from ..errors import InvalidError
from ._compression import CompressedFile
from ._outputs import WriteFile


def refuse_nesting() -> InvalidError:
    return InvalidError("this file system is in a transaction already")


def complete(transaction: Transaction, commit: bool) -> None:
    """Commits nothing if any file is unfinished, or if the files cannot all have their paths.

    The transaction ends whatever happens, or the file system would hold back all later writes for good.
    """
    # Older releases of fsspec list the compressor, and not the file below it.
    fs, files = (
        transaction.fs,
        [it._file if isinstance(it, CompressedFile) else it for it in transaction.files],
    )
    fs._intrans, fs._transaction, transaction.fs = False, None, None
    transaction.files.clear()
    try:
        if commit:
            _check(files)
            for file in files:
                file.commit()
    finally:
        give_up(files, "its transaction did not complete")


def give_up(files: list[Any], why: str) -> None:
    """Ends the files that are not saved. An exception or a rollback has told the program."""
    with contextlib.ExitStack() as ending:
        for file in files:
            ending.callback(file.discard)
        for file in files:
            if file.is_unsaved():
                warn_unsaved(file.path, keep_and_tell(file._keep, why), fails_process=False)


def _check(files: list[Any]) -> None:
    paths = defaultdict(list)
    for file in files:
        # A wrapper may still hold the last of its bytes.
        if not file.closed or (file._was_dropped and not file.is_complete):
            raise InvalidError(f"{file.path!r} was not closed, so the transaction saved nothing")
        if file.is_complete and isinstance(file, WriteFile):
            paths[file.session].append(file.place)
    for session, group in paths.items():
        session._places(group, "file")


class CheckedTransaction(Transaction):
    _is_entered = False

    def __enter__(self) -> Any:
        if self._is_entered or (self.fs._intrans and self.files):
            raise refuse_nesting()
        self._is_entered = True
        return super().__enter__()

    def complete(self, commit: bool = True) -> None:
        complete(self, commit)
