# A forked child read another snapshot than its parent

**Found by** an independent test of the Python package.

**How it showed.** It got a newer snapshot of the same name, or zarr's zeros for a deleted one.

**Cause.** The child looked the name up again, and a missing one raised `FileNotFoundError`.

**Fix.** The child compares the cut with its parent's, and raises `ExpiredError` if that differs or is gone.

**Test.** The case of this name.
