"""`plait://CONTAINER/PATH` for fsspec, and so for pandas, pyarrow, Dask and zarr."""

from . import _cached, _uncached, _wrappers
from ._system import PlaitFileSystem

__all__ = ["PlaitFileSystem"]

_cached.guard_cached_writes()
_uncached.guard_cached_updates()
_cached.guard_cached_looks()
_wrappers.write_text_through()
_wrappers.close_across_threads()
_wrappers.close_below_archives()
_wrappers.serve_as_a_store()
