"""Writing files and making directories. Each call looks first, to follow links and refuse the wrong kind."""

import contextlib
import errno
import io
import itertools
import os
import re
import stat
import time
from collections.abc import Iterable, Iterator
from typing import Any, cast

from fsspec.callbacks import DEFAULT_CALLBACK
from fsspec.core import get_compression
from fsspec.implementations.local import LocalFileSystem

from .. import _args
from .._args import Data
from .._intent import Intent
from .._saving import closed_on_failure
from ..errors import DeniedError, InvalidError, _from_errno
from ._appends import AppendFile
from ._base import BATCH, Pair
from ._compression import wrap_compressors
from ._files import SMALL, ReadFile
from ._outputs import WriteFile
from ._patterns import pair_up
from ._reads import Reads
from ._sessions import above_all
from ._transaction import CheckedTransaction, begin, refuse_nesting


class TextFile(io.TextIOWrapper):
    close = Intent.across_threads(io.TextIOWrapper.close)

    def discard(self) -> None:
        """Leaves the old file as it was."""
        cast(Any, self.buffer).discard()


class Writes(Reads):
    transaction_type = CheckedTransaction

    def start_transaction(self) -> Any:
        if self._intrans:
            raise refuse_nesting()
        begin(transaction := super().start_transaction())
        return transaction

    @Intent.across_threads
    def open(
        self,
        path: str,
        mode: str = "rb",
        block_size: int | None = None,
        cache_options: Any = None,
        compression: str | None = None,
        **options: Any,
    ) -> Any:
        # fsspec looks the name up only once the file is open.
        compression = get_compression(self._strip_protocol(path), compression)
        if "b" not in mode:
            text = {key: options.pop(key) for key in ("encoding", "errors", "newline") if key in options}
            binary = self.open(
                path, mode.replace("t", "") + "b", block_size, cache_options, compression, **options
            )
            with closed_on_failure(binary):
                # One that holds bytes back can lose some of them when threads share it.
                return TextFile(binary, write_through=True, **text)
        return super().open(path, mode, block_size, cache_options, compression, **options)

    def _open(self, path: str, mode: str = "rb", **options: Any) -> ReadFile | WriteFile | AppendFile:
        wrap_compressors()
        if mode == "rb":
            return ReadFile(self, path, **options)
        if not re.fullmatch(r"[rwxa](b|\+b|b\+)", mode):
            raise InvalidError(f"the mode {mode!r} is not supported")
        is_held_back = not options.get("autocommit", True)
        if mode.startswith("a"):
            if is_held_back:
                raise InvalidError(f"the mode {mode!r} is not supported in a transaction")
            return AppendFile(self, path, mode, **options)
        file = WriteFile(self, path, mode, **options)
        if is_held_back and mode.startswith("r"):  # fsspec lists all others.
            self.transaction.files.append(file)
        return file

    def pipe_file(self, path: str, value: Data, mode: str = "overwrite", **options: Any) -> None:
        self.pipe({path: value}, mode=mode, **options)

    def pipe(
        self, path: str | dict[str, Data], value: Any = None, mode: str = "overwrite", **options: Any
    ) -> None:
        files = path if isinstance(path, dict) else {path: value}
        for content in files.values():
            _args.check_data(content)
        if len(files) == 1:
            return self._pipe_all(files, mode, options)
        with self._as_one_call() as fs:
            fs._pipe_all(files, mode, options)

    def _pipe_all(self, files: dict[str, Data], mode: str, options: dict[str, Any]) -> None:
        if self._intrans or mode != "overwrite" or options.get("compression"):
            for name, content in files.items():
                self._turn_to(self._sessions.on(self._split(name)[0]))
                with self.open(name, _open_mode(mode), is_copy=True, **options) as file:
                    file.write(content)
            return
        placed = {
            name: (session, place)
            for session, group in self._grouped(files).items()
            for name, place in zip(group, session._places(group.values(), "file"), strict=True)
        }
        for session, names in itertools.groupby(files, lambda name: placed[name][0]):
            self._turn_to(session)
            for batch in _batches((placed[name][1].path, _args.data(files[name])) for name in names):
                entries = [(_args.path(path), _args.attrs("file"), content) for path, content in batch]
                if len(batch) == 1 or not session._link.connection().save_many(entries):
                    for place, content in batch:
                        session._upload(place, _args.attrs("file"), "narrow").commit(content)
            self._settle(session)

    def put(
        self,
        lpath: Any,
        rpath: Any,
        recursive: bool = False,
        callback: Any = DEFAULT_CALLBACK,
        maxdepth: int | None = None,
        **options: Any,
    ) -> None:
        pairs = pair_up(LocalFileSystem(), lpath, self, rpath, recursive, maxdepth)
        with self._as_one_call() as fs:
            callback.set_size(len(pairs[1]))
            for session, batch in fs._in_batches(pairs[1], pairs[0]):
                is_plain = not fs._intrans and options.get("mode", "overwrite") == "overwrite"
                entries = ((pair, _small_entry(pair) if is_plain else None) for pair in batch)
                for are_small, group in itertools.groupby(entries, lambda it: it[1] is not None):
                    run = list(group)
                    is_done = are_small and session._link.connection().save_many([it for _, it in run if it])
                    if is_done:
                        fs._settle(session)
                    for pair, entry in callback.wrap(run):
                        with callback.branched(pair.other, pair.name) as child:
                            if entry and is_done:
                                child.set_size(len(entry[2]))
                                child.relative_update(len(entry[2]))
                            else:
                                fs.put_file(pair.other, pair.name, callback=child, **options)

    def put_file(
        self, lpath: str, rpath: str, callback: Any = DEFAULT_CALLBACK, mode: str = "overwrite", **_: Any
    ) -> None:
        """The file is no easier to read than the original, or than the one that it replaces."""
        local = os.stat(lpath)
        if stat.S_ISDIR(local.st_mode):
            return self.makedirs(rpath, exist_ok=True)
        callback.set_size(local.st_size)
        with (
            open(lpath, "rb") as source,
            self.open(rpath, _open_mode(mode), bits=local.st_mode & 0o777, is_copy=True) as target,
        ):
            while block := source.read(self.blocksize):
                callback.relative_update(target.write(block))

    def touch(self, path: str, truncate: bool = True, **_: Any) -> None:
        if truncate:
            return self.pipe_file(path, b"")
        session, inner = self._locate(path)
        if self.exists(path):
            session.set_attrs(inner, mtime_ns=time.time_ns())
        else:
            # Unlike a put, it keeps a file that somebody makes meanwhile.
            session._open_append(inner)
        self._settle(session)

    def mkdir(self, path: str, create_parents: bool = True, **_: Any) -> None:
        if not create_parents and "/" in (parent := self._parent(path)):
            self._stat(f"{parent}/", follow=True)
        self.makedirs(path)

    def makedirs(self, path: str, exist_ok: bool = False) -> None:
        session, inner = self._locate(path)
        if not inner:
            session._is_known = True  # A container needs no making.
            return
        place, there = session._directory_place(inner)
        if there and not exist_ok:
            raise _from_errno(errno.EEXIST, path)
        if not exist_ok:
            session._upload(place, _args.attrs("directory"), "refuse").commit(b"")
        elif not there:
            session.mkdir(place)
        # A reader may make sure of a directory too.
        with contextlib.suppress(DeniedError):
            session._link.connection().keep_parents(
                _args.paths([f"{place}/entry".lstrip("/"), place, *above_all(place)])
            )
        self._settle(session)


def _batches(files: Iterable[tuple[str, bytes]]) -> Iterator[list[tuple[str, bytes]]]:
    """A large file goes alone, since a batch holds its claim while its bytes travel."""
    for are_small, run in itertools.groupby(files, lambda it: len(it[1]) <= SMALL):
        while batch := list(itertools.islice(run, BATCH if are_small else 1)):
            yield batch


def _small_entry(pair: Pair) -> tuple[bytes, _args.Attrs, bytes] | None:
    """The path, attributes and bytes for a directory or a small file. All else is left to `put_file`."""
    with contextlib.suppress(OSError):
        path, local = _args.path(pair.path), os.stat(pair.other)
        if path and stat.S_ISDIR(local.st_mode):
            return path, _args.attrs("directory"), b""
        if stat.S_ISREG(local.st_mode) and local.st_size <= SMALL:
            with open(pair.other, "rb", buffering=0) as file:
                return path, _args.attrs("file", bits=local.st_mode & 0o777), file.readall()
    return None


def _open_mode(mode: str) -> str:
    if mode not in ("overwrite", "create"):
        raise InvalidError(f"mode must be 'overwrite' or 'create', not {mode!r}")
    return "xb" if mode == "create" else "wb"
