# With `flush=True`, a transaction in a partition saved only its first file

**Found by.** an independent test of the clients.

**How it showed.** In a partition local writes continue, and after a `FlushError` the writes stay queued. A transaction replaced three files with `pipe_file` at a site that was cut off. It raised `FlushError`:
"they are safe at this site and stay queued". Once the link was back, the other site had the new `reads.bam` beside the old index and summary. Their new bytes were not in `plait lost` either.
That showed in 3 of 3 runs. With the flush made after the transaction, all three files arrived in 2 of 2.

**Cause.** `complete` in python/plait/filesystem/_transaction.py commits the files one by one, and each commit flushes. The first flush fails after its file is saved, and the other files are given up.
Those from `pipe_file` count as copies, so their bytes are not kept.

**Fix.** Open. Not tried. Leave out `flush=True`, and call `fs.session(container).flush()` after the transaction.

**Test.** The case of this name.
