"""A directory as a mapping."""

from typing import Any

from fsspec.mapping import FSMap

from ._base import is_ours
from ._patterns import literally


class PlaitMap(FSMap):
    """Unlike fsspec's own, it takes no key for a pattern, and no error for a missing key."""

    def __getitem__(self, key: str, default: Any = None) -> Any:
        try:
            return self.fs.cat_file(self._key_to_str(key))
        except self.missing_exceptions as error:
            if default is None:
                raise KeyError(key) from error
            return default

    def __delitem__(self, key: str) -> None:
        if key not in self:
            raise KeyError(key)
        self.fs.rm_file(self._key_to_str(key))

    def getitems(self, keys: Any, on_error: str = "raise") -> Any:
        with literally():
            items = super().getitems(keys, "return" if on_error == "omit" else on_error)
        if on_error == "omit":
            items = {key: item for key, item in items.items() if not isinstance(item, KeyError)}
            if errors := [item for item in items.values() if isinstance(item, BaseException)]:
                raise errors[0]
        return items

    def delitems(self, keys: Any) -> None:
        with literally():
            super().delitems(keys)

    def clear(self) -> None:
        if "/" not in self.root:
            self.fs.rm(self.root, recursive=True)  # It refuses to empty a container.
        self.fs.makedirs(self.root, exist_ok=True)
        with literally():
            self.fs.rm(self.fs.ls(self.root, detail=False), recursive=True)
        self.fs.makedirs(self.root, exist_ok=True)

    def __reduce__(self) -> tuple[Any, ...]:
        return PlaitMap, (self.root, self.fs, False, False, self.missing_exceptions)


def _new_map(kind: type[FSMap], root: str = "", fs: object = None, *_: Any, **__: Any) -> FSMap:
    return object.__new__(PlaitMap if kind is FSMap and is_ours(fs) else kind)


# `fsspec.get_mapper` asks no file system for its mapping. Other file systems keep theirs.
FSMap.__new__ = staticmethod(_new_map)
