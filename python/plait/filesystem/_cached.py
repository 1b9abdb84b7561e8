"""fsspec's caches. They upload their local files at any close, and take any error for a missing file."""

import contextlib
import os
import secrets
import shutil
import tempfile
import weakref
from typing import Any

from fsspec.implementations import cached
from fsspec.transaction import Transaction

from .. import _args, _deferral, _native
from .._forks import Lock, before_exit
from .._saving import SavedOnClose, keep_and_tell, watched
from .._streams import Writer
from ..errors import LinkError
from ._base import Base, is_ours
from ._compression import wrap_compressors
from ._current import held
from ._layers import layers
from ._listings import MISSING
from ._outputs import WriteFile
from ._transaction import CheckedTransaction, begin, complete, give_up

_Plain: Any = cached.LocalTempFile
# Not a WeakSet, whose iteration fails if another thread adds to it.
_files: set["weakref.ref[CachedFile]"] = set()


class CachedFile(SavedOnClose, _Plain):
    """It writes to a local file of its own. The cache's copy is any thread's or process's to replace."""

    is_complete = _is_uploaded = _is_removed = _is_handed_over = _is_unpickled = False
    closed: bool = True
    fn: str
    _staged: WriteFile | None = None

    def __init__(self, fs: Any, path: str, fn: str, mode: str = "wb", *args: Any, **options: Any) -> None:
        wrap_compressors()
        self._lock = Lock()
        self._copy = fn
        if mode.startswith("w"):  # A pickle comes with "r+b" and its original's file.
            folder, name = os.path.split(fn)
            # A program may go by the extension.
            fn = os.path.join(folder, f"plait-writing-{secrets.token_hex(8)}-{name[-40:]}")
        super().__init__(fs, path, fn, mode, *args, **options)
        # At the program's end, fsspec removes a temporary cache before this file is finalised.
        self._reading: int | None = os.open(fn, os.O_RDONLY)
        self._begin(self.path)
        _files.add(weakref.ref(self, _files.discard))

    def __enter__(self) -> Any:
        return self

    def __iter__(self) -> Any:
        return iter(self.fh)

    def __reduce__(self) -> Any:
        # The copy writes on, and saves the file.
        self.fh.flush()
        if self._intent:
            self._is_handed_over = True
            _native.settle(self._debt)
        return *super().__reduce__(), {"_copy": self._copy, "_is_unpickled": True}

    @watched
    def write(self, data: Any) -> int:
        self._check_whole()
        if self._intent:
            self._intent.note_write()
        return int(self.fh.write(data if isinstance(data, str) else _args.contiguous(data)))

    def _save(self) -> None:
        self.fh.close()
        self.closed = self.is_complete = True
        if self.autocommit:
            if _deferral.is_on():
                self.stage()
            self._upload()
        else:
            held[self._copy, self.path] = self

    def _upload(self) -> None:
        below, name = layers(self.fs, self.path)[-1]
        if self._staged:
            self._staged.commit()
        else:  # Single names would put the file inside a directory at its path.
            below.put([self.fn], [name], **self.kwargs)
        self._is_uploaded = True
        # The other end of a pickle or a fork may still save it too.
        if self._pid == os.getpid() and not (self._is_handed_over or self._is_unpickled):
            with contextlib.suppress(FileNotFoundError):
                os.remove(self.fn)

    def _set_aside(self) -> str:
        descriptor, copy = tempfile.mkstemp(prefix="plait-unsaved-", dir=os.path.dirname(self.fn))
        os.close(descriptor)
        os.replace(self.fn, copy)
        return copy

    def stage(self) -> WriteFile | None:
        """The file that `commit` will save, for a transaction to check. None if a wrapper lies between."""
        below, name = layers(self.fs, self.path)[-1]
        if self.is_complete and self.is_unsaved() and isinstance(below, Base):
            bits = os.stat(self.fn).st_mode & 0o777
            self._staged = WriteFile(below, name, "wb", bits, is_copy=True, autocommit=False)
            with open(self.fn, "rb") as source, self._staged as target:
                shutil.copyfileobj(source, target)
        return self._staged

    def is_unsaved(self) -> bool:
        return not (self._is_uploaded or self._is_removed)

    def _keep(self, why: str) -> bool | None:
        if not self.is_unsaved():
            return False
        self.is_complete = False
        with contextlib.suppress(OSError):  # What has reached the disk is worth keeping.
            self.fh.close()
        below, name = layers(self.fs, self.path)[-1]
        local = self.fn if self._reading is None else os.dup(self._reading)
        with open(local, "rb") as source, contextlib.ExitStack() as ending:
            if isinstance(below, Base):  # fsspec's `open` imports, which fails at the program's end.
                session, path = below._locate(name)
                # Unlike `writer`, it does not look at the path, which may be why the upload failed.
                target = Writer(session._upload(path, _args.attrs("file"), "refuse"), path)
            else:
                target = below.open(name, "wb")
            ending.callback(target.discard)
            shutil.copyfileobj(source, target)
            return target._keep(why)

    def _keep_at_exit(self, may_wait: bool) -> str:
        """Takes the bytes out of the cache, and says where they are. A site may take long to answer."""
        why = "the process ended before the file was saved"
        if may_wait:
            why = keep_and_tell(self._keep, why)
            self._release()
            return why
        # A signal's handler may have interrupted a write.
        with contextlib.suppress(OSError, RuntimeError):
            self.fh.close()
        return f"{why}. Its bytes are in {self._set_aside()!r}"

    def _dealloc_warn(self, wrapper: object) -> None:
        if self._intent and self._is_handed_over:
            self._forget()
            self.is_complete = True
        super()._dealloc_warn(wrapper)

    def _release(self) -> None:
        if "_reading" not in vars(self):
            return
        reading, self._reading = self._reading, None
        if reading is not None:
            os.close(reading)
        self.closed = True
        with contextlib.suppress(OSError):
            self.fh.close()
        if not (self.is_complete or self._is_uploaded or self._is_removed):
            self._is_removed = True
            with contextlib.suppress(FileNotFoundError):
                os.remove(self.fn)

    def commit(self) -> None:
        self.close()
        if self.is_complete and not self._is_uploaded:
            try:
                self._upload()
            except BaseException:
                give_up([self], "its upload failed")
                raise

    def discard(self) -> None:
        self.is_complete = False
        if self._staged:
            self._staged.discard()
        super().discard()


def _keep_unsaved(may_wait: bool) -> None:
    for reference in _files.copy():
        file = reference()
        if file is not None and file._pid == os.getpid() and file.is_unsaved() and not file._is_handed_over:
            try:
                outcome = file._keep_at_exit(may_wait)
            except OSError as error:
                outcome = f"its bytes could not be kept: {error}"
            with contextlib.suppress(OSError):
                os.write(2, os.fsencode(f"plait: {file.path!r}: {outcome}\n"))


before_exit.append(_keep_unsaved)


def _new_file(kind: type, fs: object = None, *_: Any, **__: Any) -> Any:
    return object.__new__(CachedFile if kind is _Plain and is_ours(fs) else kind)


def guard_cached_writes() -> None:
    """Leaves other file systems' files alone."""
    complete_plainly = cached.WriteCachedTransaction.complete
    start_plainly = cached.WriteCachedTransaction.start
    attribute = cached.CachingFileSystem.__getattribute__

    def __getattribute__(self: Any, name: str) -> Any:
        found = attribute(self, name)
        return CheckedTransaction if found is Transaction and is_ours(self) else found

    def start_noted(self: Any) -> None:
        start_plainly(self)
        if is_ours(self.fs):
            begin(self)

    def complete_checked(self: Any, commit: bool = True) -> None:
        complete(self, commit) if is_ours(self.fs) else complete_plainly(self, commit)

    cached.CachingFileSystem.__getattribute__ = __getattribute__
    _Plain.__new__ = staticmethod(_new_file)
    cached.WriteCachedTransaction.start = start_noted
    cached.WriteCachedTransaction.complete = complete_checked


def guard_cached_looks() -> None:
    def guard(name: str, types: set[str]) -> None:
        plainly = getattr(cached.CachingFileSystem, name)

        def ask(self: Any, path: str, **options: Any) -> bool:
            if not is_ours(self):
                return bool(plainly(self, path, **options))
            try:
                return self.info(path)["type"] in types
            except (*MISSING, LinkError):
                return False

        setattr(cached.CachingFileSystem, name, ask)

    guard("exists", {"file", "directory", "other"})
    guard("isfile", {"file"})
    guard("isdir", {"directory"})
