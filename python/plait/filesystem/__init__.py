"""`plait://CONTAINER/PATH` for fsspec, and so for pandas, pyarrow, Dask and zarr."""

from . import _arrow, _cached, _current, _layers, _uncached, _wrappers
from ._system import PlaitFileSystem

__all__ = ["PlaitFileSystem"]

_cached.guard_cached_writes()
_current.guard_cached_reads()
_uncached.guard_cached_opens()
_cached.guard_cached_looks()
_layers.guard_cache_transactions()
_layers.guard_dir_transactions()
_layers.guard_dir_reads()
_arrow.guard_copies()
_wrappers.write_text_through()
_wrappers.close_across_threads()
_wrappers.close_below_archives()
_wrappers.serve_as_a_store()
