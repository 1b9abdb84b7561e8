# A copy to `s3://…` made a local folder, and succeeded

**How it showed.** `plait cp -r plait://c/results s3://backup/results` exited with 0, and left the files in `./s3:/backup/results`. Python's `download`, and fsspec's `get` and `get_file`, did the same.

**Cause.** All that did not begin with `plait://` was a local path, whose missing parents were made.

**Fix.** One function refuses a local path whose first part is followed by `://`. Every download goes through it. fsspec's `get` still takes `file://` and `local://`, and `./s3://x` is still a local path.

**Test.** The case of this name.
