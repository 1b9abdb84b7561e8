# A transaction whose flush failed saved only its first file

**Found by.** An independent test of Python and fsspec.

**How it showed.** With `flush=True` in a partition, one file was new and two were old.

**Cause.** Each file was flushed before the next was saved.

**Fix.** All are saved, and then flushed together.

**Cost.** None.

**Test.** `tests/faults/clients/a_transaction_whose_flush_fails_is_saved_whole_or_not_at_all.py`.
