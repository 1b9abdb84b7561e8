# A file left open for appending lost its last bytes, and the process exited with 0

**Found by** an independent test of the Python package.

**How it showed.** A program with a daemon thread wrote a line in mode `"a"`, and ended. The line was not saved, and nothing said so.

**Cause.** Only a finaliser sent the bytes, and Python does not finalise what a daemon thread can reach.

**Fix.** Bytes that nobody has tried to send make the process exit with 1, as in mode `"w"`. A file that is flushed may stay open.

**Test.** The case of this name.
