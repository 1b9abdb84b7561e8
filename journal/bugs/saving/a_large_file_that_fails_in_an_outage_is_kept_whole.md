# A large file that failed in an outage was kept only in part

**Found by.** An independent test of Python's files.

**How it showed.** `close` raised, and the [local copy](a_local_file_gets_the_bytes_that_the_site_refuses.md) had zeros for the bytes that had been sent.

**Cause.** Those bytes are staged at the site or on their way, and no record can name them while it is silent. They are freed once the upload's lease ends.

**Fix.** A file that streams is also written to an unnamed temporary file, from which the copy is made whole.

| Option, on paper | Why not |
| --- | --- |
| Wait until the site is back | A program could not end. A longer time-out does that for those who want it. |
| The site keeps every abandoned upload | Each killed or discarded upload would take its room until someone dismissed it, and nothing says in which order its blocks belong. |

**Still open.** [A file of 200 GiB must be writable with a small local disk](../../python-files-that-seek.md). So the temporary file is given up at half of the free space,
or at 64 MiB where it would be memory, and a process has 64 at most. The copy then has zeros as before, and the message says so.

**Cost.** Each streamed byte is also written locally, without a sync.

**Test.** The test of this name in `tests/test_unsaved_files.py`.
