"""A directory as a mapping."""

from typing import Any

from fsspec.mapping import FSMap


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

    def clear(self) -> None:
        self.fs.makedirs(self.root, exist_ok=True)
        self.fs.rm(self.fs.ls(self.root, detail=False), recursive=True)
        self.fs.makedirs(self.root, exist_ok=True)

    def __reduce__(self) -> tuple[Any, ...]:
        return PlaitMap, (self.root, self.fs, False, False, self.missing_exceptions)
