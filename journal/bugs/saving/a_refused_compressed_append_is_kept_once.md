# A refused append corrupted a compressed file

**Found by** an independent test's reading of the Python package, and then shown on a real site.

**How it showed.** A `write` to a file open with `"ab"` and gzip, bzip2 or xz raised `QuotaError`. The program repeated it once there was room, and `close` succeeded. The file could not be decompressed.

**Cause.** The file below gave up the refused bytes, so that its caller could repeat them. That caller was a compressor, whose state had moved on.

**Fix.** What a compressor hands down is kept if it is refused. It is tried again before the compressor gets the next write, so that one's refusal changes nothing.

**Cost.** The error comes one call later.

**Test.** The test of this name in `tests/test_python_appends.py`.
