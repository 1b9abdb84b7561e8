# A tree stayed after a recursive delete through S3

**Found by.** An independent test of what other stores' users report.

**How it showed.** Every directory that a mount had made still listed, and no listing showed a key to delete.

**Cause.** Any directory was a common prefix, and none was an object.

**Fix.** A directory that has been emptied is no common prefix. `DeleteObjects` also removes the directories that it names and empties, as s3fs asks it to.

**Declined.** Listing every directory as an object would break programs that download each key. Removing each emptied parent would lose its mode, and make a later `mv file dir` in a mount rename the file.

**Cost.** A listing with the delimiter `/` makes one more short listing for each directory, 64 at a time.

**Test.** `tests/faults/s3/a_tree_that_s3_deletes_is_gone.py`.
