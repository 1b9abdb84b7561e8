"""pyarrow's `copy_files` drops the error of a `close`, which is the call that saves a file."""

import copy
import functools
import importlib
import sys
from collections.abc import Callable
from importlib.machinery import ModuleSpec, PathFinder
from typing import Any

from .._saving import SavedOnClose
from ._base import is_ours
from ._layers import layers


class _Reporting:
    """A file system whose files tell `report` why they were not saved."""

    def __init__(self, fs: Any, report: Callable[[BaseException], None]) -> None:
        self._fs, self._report = fs, report

    def __getattr__(self, name: str) -> Any:
        return getattr(self._fs, name)

    def copy(self, source: str, target: str) -> None:
        """fsspec's would expand a pattern, and enter a directory."""
        (lowest, source), (_, target) = (layers(self._fs, name)[-1] for name in (source, target))
        lowest.cp_file(source, target)

    def open(self, *args: Any, **options: Any) -> Any:
        file = self._fs.open(*args, **options)
        if isinstance(file, SavedOnClose):
            file._on_failed_close = self._report
        return file


def _guard(arrow: Any) -> None:
    def reporting(fs: Any, report: Callable[[BaseException], None]) -> Any:
        if isinstance(fs, arrow.SubTreeFileSystem):
            return arrow.SubTreeFileSystem(fs.base_path, reporting(fs.base_fs, report))
        if not (isinstance(getattr(fs, "handler", None), arrow.FSSpecHandler) and is_ours(fs.handler.fs)):
            return fs
        handler = copy.copy(fs.handler)
        handler.fs = _Reporting(handler.fs, report)
        return arrow.PyFileSystem(handler)

    def checked(
        plainly: Callable[..., None], source_fs: Any, source: Any, target_fs: Any, *args: Any
    ) -> None:
        failures: list[BaseException] = []
        stand_in = reporting(target_fs, failures.append)
        # Only between equal file systems does Arrow call `copy`, which keeps modes and metadata.
        plainly(stand_in if source_fs.equals(target_fs) else source_fs, source, stand_in, *args)
        if failures:
            raise failures[0]

    # `copy_files` looks these up at each call, so it may have been imported by name already.
    for name in "_copy_files", "_copy_files_selector":
        setattr(arrow, name, functools.partial(checked, getattr(arrow, name)))


class _GuardOnImport:
    """Importing pyarrow takes too long to do it for programs that do not use it."""

    @staticmethod
    def find_spec(name: str, path: Any = None, target: Any = None) -> ModuleSpec | None:
        if name != "pyarrow.fs" or not (spec := PathFinder.find_spec(name, path, target)):
            return None
        loader: Any = spec.loader
        load = loader.exec_module

        def exec_module(module: Any) -> None:
            load(module)
            _guard(module)

        loader.exec_module = exec_module
        return spec


def guard_copies() -> None:
    sys.meta_path.insert(0, _GuardOnImport())
    if "pyarrow.fs" in sys.modules:
        _guard(importlib.import_module("pyarrow.fs"))  # It waits for a thread that is still loading it.
