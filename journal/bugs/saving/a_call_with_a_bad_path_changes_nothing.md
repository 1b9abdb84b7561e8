# A call with one bad item changed the files before it

**Found by** an independent test of the Python package.

**How it showed.** `delete_many`, `put_many` and `pipe` raised an error that says that nothing changed, after they had written.

**Cause.** Each item was checked as it was sent.

**Fix.** Lists and dicts are checked first. An iterator may be larger than memory, so its earlier files are still written.

**Test.** The case of this name.
