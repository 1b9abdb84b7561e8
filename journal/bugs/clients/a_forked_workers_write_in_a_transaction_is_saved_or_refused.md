# A worker that was forked in a transaction saved no file

**Found by.** An independent test of Python and fsspec.

**How it showed.** A pool forked inside `with fs.transaction`. Every `close()` of its workers succeeded, none of their files was saved, and all exited with 0.

**Cause.** The child inherited the open transaction, and nobody ended its copy.

**Fix.** A forked child leaves its parent's transactions, and saves each file at once, as a spawned one does. A process that never ends a transaction says so and exits with 1.

**Cost.** None.

**Test.** `tests/faults/clients/a_forked_workers_write_in_a_transaction_is_saved_or_refused.py`.
