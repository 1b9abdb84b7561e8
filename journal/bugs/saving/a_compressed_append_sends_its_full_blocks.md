# A compressed append held its full blocks back

**Found by** an independent test of the fixes.

**How it showed.** A job wrote 20 MiB with bzip2 in mode `"a"`, flushed, and was killed. Nothing was stored.

**Cause.** [An earlier fix](a_refused_compressed_append_is_kept_once.md) sent full blocks only before the next write.

**Fix.** They are sent at once again. If that is refused they are kept, and the next call raises. It costs nothing.

**Test.** The test of this name in `tests/test_python_appends.py`.
