"""Transactions, which hold back the files that are written in them."""

import contextlib
import os
from collections import defaultdict
from collections.abc import Iterator
from typing import Any

from fsspec.transaction import Transaction

from .. import _native
from .._saving import keep_and_tell, warn_unsaved
from ..errors import InvalidError
from ._compression import CompressedFile
from ._outputs import WriteFile

_debts: dict[Transaction, int] = {}
"""For each transaction under way. One that never ends has saved nothing, so the process fails."""


def begin(transaction: Transaction) -> None:
    if transaction not in _debts:
        _debts[transaction] = _native.owe("the files of a transaction that was never ended")


def _end(transaction: Transaction) -> list[Any]:
    """Gives its files."""
    fs, files = transaction.fs, list(transaction.files)
    fs._intrans, fs._transaction, transaction.fs = False, None, None
    transaction.files.clear()
    if transaction in _debts:
        _native.settle(_debts.pop(transaction))
    return files


def _leave_to_parent() -> None:
    """Only the parent ends its transactions, so a forked child saves each of its own files at once."""
    for transaction in list(_debts):
        _end(transaction)


os.register_at_fork(after_in_child=_leave_to_parent)


def refuse_nesting() -> InvalidError:
    return InvalidError("this file system is in a transaction already")


def complete(transaction: Transaction, commit: bool) -> None:
    """Commits nothing if any file is unfinished, or if the files cannot all have their paths.

    The transaction ends whatever happens, or the file system would hold back all later writes for good.
    """
    if transaction.fs is None:
        return
    # Older releases of fsspec list the compressor, and not the file below it.
    files = [it._file if isinstance(it, CompressedFile) else it for it in _end(transaction)]
    try:
        if commit:
            _check_closed(files)
            staged = (it if isinstance(it, WriteFile) else it.stage() for it in files)
            own = [it for it in staged if it and it.is_complete]
            _check_paths(own)
            with _conditions_held(own):
                for file in files:
                    file.commit()
            for session, fs in {file.session: file.fs for file in own}.items():
                fs._settle(session)
    finally:
        give_up(files, "its transaction did not complete")


@contextlib.contextmanager
def _conditions_held(files: list[WriteFile]) -> Iterator[None]:
    """Raises unless all files in mode "x" or "r+" can be saved, and keeps the site's writers off those."""
    outputs = defaultdict(list)
    for file in files:
        if file.has_condition() and file._output:
            outputs[file.session].append(file._output)
    are_saved, unclaimed = False, set()
    with contextlib.ExitStack() as releasing:
        # In one order, so that no two transactions wait for each other.
        for session in sorted(outputs, key=lambda it: it.container):
            claims = _native.Claims(session._link.connection(), outputs[session])
            releasing.callback(lambda it: it.release(are_saved), claims)
            if not claims.are_held():
                unclaimed.add(session)
        for file in files:
            file.is_one_of_many, file.is_claimed = True, bool(outputs) and file.session not in unclaimed
        yield
        are_saved = True


def give_up(files: list[Any], why: str) -> None:
    """Ends the files that are not saved. An exception or a rollback has told the program."""
    with contextlib.ExitStack() as ending:
        for file in files:
            ending.callback(file.discard)
        for file in files:
            if file.is_unsaved():
                warn_unsaved(file.path, keep_and_tell(file._keep, why), fails_process=False)


def _check_closed(files: list[Any]) -> None:
    for file in files:
        # A wrapper may still hold the last of its bytes.
        if not file.closed or (file._was_dropped and not file.is_complete):
            raise InvalidError(f"{file.path!r} was not closed, so the transaction saved nothing")


def _check_paths(files: list[WriteFile]) -> None:
    paths = defaultdict[Any, set[str]](set)
    for file in files:
        # The earlier file's commit would break its condition.
        if file.place in paths[file.session] and file.has_condition():
            again = f"{file.path!r} was written and then opened in mode {file.mode!r}"
            raise InvalidError(f"{again}, so the transaction saved nothing")
        paths[file.session].add(file.place)
    for session, group in paths.items():
        session._places(sorted(group), "file")


class CheckedTransaction(Transaction):
    _is_entered = False

    def __enter__(self) -> Any:
        if self._is_entered or (self.fs._intrans and self.files):
            raise refuse_nesting()
        self._is_entered = True
        return super().__enter__()

    def start(self) -> None:
        super().start()
        begin(self)

    def complete(self, commit: bool = True) -> None:
        complete(self, commit)
