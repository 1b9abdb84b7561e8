# A move between containers destroyed the file that has its directory's name

**Found by.** an independent test of the clients.

**How it showed.** Between two containers, fsspec's `mv` removes only what it copied, and `plait cp` fails if it leaves a file out. S3 lets the objects `calls` and `calls/part-0` both exist, and so do plain puts.
`fs.mv("c/calls", "d/calls")` succeeded, and the file `calls` was then in neither container, nor in `plait lost`. `plait cp -r` left the file out and exited 0, so the `rm -r` that `plait mv` advises destroyed it too.
It takes no fault. Both showed in 3 of 3 runs. A move of the directory above failed and kept the file in 2 of 2.

**Cause.** `list_tree` in crates/transfer/src/batch.rs reports the hidden files below its top, but not one at the top itself. `remove_seen` in crates/client/src/rename.rs then removes the top's record, which is that file.

**Fix.** A hidden file at the top fails the copy at its end, as one below it does. A move then removes nothing.

**Cost.** Such a directory moves only once the file is moved or deleted.

**Test.** The case of this name.
