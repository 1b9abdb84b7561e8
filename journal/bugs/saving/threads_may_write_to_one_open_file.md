# Threads that shared an open file lost and repeated lines

**Found by** an independent test of the Python package.

**How it showed.** Of 20,000 lines, thousands were lost or doubled, with no error.

**Cause.** A full buffer was sent without the GIL and without a lock. Python's text wrapper can also lose bytes that it holds
back.

**Fix.** Each open file has a lock, for reading too, and the buffer is swapped before it is sent. The text wrappers of `fs.open`
and `fsspec.open` write through, which costs a Python call for each write.

**Test.** The case of this name, and `test_threads_share_a_text_file`.
