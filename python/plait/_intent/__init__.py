"""Guesses why `close()` was called: to end a good write, or to clean up after a failure.

Text wrappers, compressors, `fsspec.open` and pandas all close a file without saying that an exception is on
its way, and so do finalisers. This package reads stacks and bytecode to tell. `Intent` is its only entry
point.

A file that is wrongly not saved loses no bytes, since it is reported and kept. Add no case here: most have
broken another (journal/fsspec-saves-only-on-purpose.md).
"""

from ._intent import Intent

__all__ = ["Intent"]
