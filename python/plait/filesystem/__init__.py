"""`plait://CONTAINER/PATH` for fsspec, and so for pandas, pyarrow, Dask and zarr."""

from ._cached import guard_cached_writes
from ._system import PlaitFileSystem

__all__ = ["PlaitFileSystem"]

guard_cached_writes()
