# A call that was repeated after `FlushError` skipped its flush

**Found by.** An independent test of Python and fsspec.

**How it showed.** The second `makedirs`, or `rm` of a pattern, succeeded in the partition, and its effect went with the site.

**Cause.** It found nothing left to do, and so flushed nothing.

**Fix.** Both flush and publish in any case.

**Cost.** None.

**Test.** `tests/faults/saving/a_repeated_call_with_flush_is_flushed.py`.
