# With `flush=True`, a repeated `rm` of a pattern or `makedirs` succeeded in a partition

**Found by.** an independent test of the clients.

**How it showed.** A flush that reaches no other site is never reported as saved. At a site that was cut off, `fs.rm("c/run/*.withdrawn")` and `fs.makedirs("c/run/done", exist_ok=True)`
raised `FlushError`. Each was repeated, as a task's retry does, and succeeded at once. The site was then lost. The other site still had the files, and lacked the directory.
Both calls did so in 3 of 3 runs, and in 0 of 2 with the link healed before the repeats.

**Cause.** A call that finds nothing left to do skips `_settle`, though it has seen the unflushed first try. `_remove` in python/plait/filesystem/_moves.py settles only the containers
of the names that matched, and `makedirs` in _writes.py only if it made the directory. `plait rm --flush` of a missing file does fail in a partition.

**Fix.** Open. Not tried. After a `FlushError`, repeat `fs.session(container).flush()` and not the call.

**Test.** The case of this name.
