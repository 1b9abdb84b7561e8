# A refused append corrupted a compressed file

**Found by** an independent test's reading of the Python package, and then shown on a real site.

**How it showed.** A `write` to a file open with `"ab"` and gzip, bzip2 or xz raised `QuotaError`. The program repeated it once there was room, and `close` succeeded. The file could not be decompressed.

**Cause.** The file below gave up the refused bytes, so that its caller could repeat them. That caller was a compressor, whose state had moved on.

**Fix.** A full block is sent before the compressor gets the next write, so a refusal changes nothing. What the compressor hands down is never refused.

**Cost.** A full block of a compressed file goes out at the next call, not at once.

**Test.** The test of this name in `tests/test_python_files.py`.
