# An S3 listing lacks the keys below a link to a directory

**How it showed.** With `link` leading to `real`, a get of `link/a` succeeded, and no listing had that key.

**Cause.** A get follows the links in its path. A listing goes by the stored paths, and none is stored below a link.

**Fix.** None yet. A listing that followed links would have to end at a cycle, and keep its order across pages.

**Test.** The test of this name in `tests/test_known_issues.py`, expected to fail.
