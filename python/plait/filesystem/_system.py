"""The file system. Each class that it builds on replaces one group of fsspec's methods."""

from typing import Any

from ._mapping import PlaitMap
from ._moves import Moves


class PlaitFileSystem(Moves):
    """Paths are CONTAINER/PATH or, to read a snapshot, CONTAINER@NAME/PATH.

    Nothing is cached, and each write is published before it returns.

    `config` is the client file, by default PLAIT_CONFIG, and `after` a token to wait for. With `flush`,
    each write also waits until it is on disk at another site. `timeout` is in seconds.
    """

    def get_mapper(self, root: str = "", *args: Any, **options: Any) -> PlaitMap:
        return PlaitMap(root, self, *args, **options)
