# A large file that fails in an outage is kept only in part

**How it shows.** `close` raises, and the [local copy](a_local_file_gets_the_bytes_that_the_site_refuses.md) has zeros for the bytes that had been sent. The message says so.

**Cause.** Those bytes are staged at the site or on their way, and no record can name them while it is silent. They are freed once the upload's lease ends.

| Option, on paper | Why not |
| --- | --- |
| A local copy beside every stream | [A file of 200 GiB would need that much local disk](../../python-files-that-seek.md), which may be memory. Mode `"w+"` does it for those who have the room. |
| Wait until the site is back | A program could not end. A longer time-out does that for those who want it. |
| The site keeps every abandoned upload | Each killed or discarded upload would take its room until someone dismissed it, and nothing says in which order its blocks belong. |

So this is declined, and not impossible. None of the bytes had been confirmed.

**Test.** The test of this name in `tests/test_unsaved_files.py`, expected to fail.
