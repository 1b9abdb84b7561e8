# fsspec's `get` of a tree gave a manifest without the part that it names

**Found by.** an independent test of the clients.

**How it showed.** A reader never sees a write without the earlier ones of its writer. While `fs.get("c/set", local, recursive=True)` copied 601 files, another session put a new part, and then a manifest
that named it. The call succeeded, and the copy had the new manifest but not the part. It takes no fault. That showed in 3 of 3 runs, and in 0 of 2 with the writes made before the call.

**Cause.** `get` in python/plait/filesystem/_reads.py lists the tree at one view, and opens another for each 256 files. By reading, `copy` in _moves.py has the same flaw: it lists once, and copies each file from the latest view.

**Fix.** The call [keeps one view](../clients/cat_of_a_pattern_reads_one_cut.md) for each container.

**Cost.** That view holds back freeing until the call ends.

**Test.** The case of this name.
