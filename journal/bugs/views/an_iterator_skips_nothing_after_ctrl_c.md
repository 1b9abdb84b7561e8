# An iterator skipped a batch after Ctrl-C

**Found by** an independent test of the Python package.

**How it showed.** `chunks` and `follow` left out 4 MiB, and `list` and `watch` thousands of paths.

**Cause.** Python raised the interrupt between the native call and storing its result.

**Fix.** The iterators are native (`crates/python/src/items.rs`). A batch is stored in the step that gets it, and no Python code
runs between taking an item and returning it.

**Test.** The case of this name.
