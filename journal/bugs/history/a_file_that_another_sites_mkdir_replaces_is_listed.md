# Another site's directory replaced a file, and nothing listed that

**Found by.** An independent test of history.

**How it showed.** The file's bytes were gone from the tree, with no error and no entry.

**Cause.** The search skipped every `mkdir`, though a directory's put replaces.

**Fix.** Changes are judged by their effect. Only two directories do not conflict.

**Cost.** None.

**Test.** tests/faults/history/a_file_that_another_sites_mkdir_replaces_is_listed.py
