# A refused seek left a corrupt file

**How it showed.** soundfile replaced a good file with a FLAC that could not be read. h5py, netCDF and tifffile raised.

**Cause.** A file that was open for writing refused `seek`. libsndfile calls it from a callback that cannot raise, and wrote its header at the end.

**Fix.** [Such files seek](../../python-files-that-seek.md). A compressed one cannot, so a refused seek that would have moved it now fails its close.

**Test.** `tests/test_python_seeking.py`.
