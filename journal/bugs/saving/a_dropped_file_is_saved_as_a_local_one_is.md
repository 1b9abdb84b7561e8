# A program that dropped an open file exited 0 without it

**Found by** a reading of the manual, and an independent test of the Python package.

**How it showed.** `json.dump(x, fs.open(path, "w"))` and `ZipFileSystem.close()` left no file, a warning and exit code 0.

**Cause.** A finaliser cannot tell success from failure, so [it saves nothing](../../fsspec-saves-only-on-purpose.md), and it has
nobody to raise to. fsspec's zip file system leaves its file to one.

**Fix.** The zip file system's `close` now closes the file. For the rest, the process fails: each open file is a debt until its
caller knows the outcome, and an exit handler in C turns 0 into 1 if one is left. It runs after the last finaliser, so it cuts
nothing short. Saving an open file of the same name later settles the debt.

The cost: a program that catches a failure, drops the file and goes on also exits 1, unless it calls `discard()` or uses `with`.
`os._exit` runs no handler, so a worker of `multiprocessing` only warns.

Saving the dropped file was weighed again. The writer's frame would tell whether it returned or raised, but holding the frame
holds the file, which is then saved only when the collector runs.

Since then, a dropped file is [saved where it replaces nothing, and otherwise kept](../../fsspec-saves-only-on-purpose.md#no-bytes-vanish).

**Test.** The case of this name, and `test_a_process_that_leaves_a_file_unsaved_fails`.
