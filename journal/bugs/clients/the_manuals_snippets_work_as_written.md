# Three snippets of the manual failed as written

**Found by.** An independent test of whole workflows.

**How it showed.** pyarrow refused a `plait://` URL. The clean-up line of finding.md exited with 123 when no file was old enough. The first user of an S3 endpoint could not be made.

**Cause.** pyarrow needs `fsspec+plait://`, `xargs` needs `-r`, and nothing made the folder `users`.

**Fix.** The pages have those three.

**Cost.** None.

**Test.** The case of this name.
