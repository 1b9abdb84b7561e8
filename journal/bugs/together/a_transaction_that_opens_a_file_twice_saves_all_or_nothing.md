# A transaction that opened one file twice was saved in part

**Found by.** An independent test of the clients, used together.

**How it showed.** A transaction that loses must save all its files or none. One wrote a file in mode `"w"` or `"r+"`, and then opened it again in `"r+"`. Its end raised `StaleError`, yet the first change and all earlier files had replaced the old ones. The second change and the later files had not. It takes one process and no fault. It failed in 3 runs of 3, and in 0 of 2 without the trigger.

**Cause.** `_conditions_held` in python/plait/filesystem/_transaction.py checks each condition against the site, and not against the earlier files of the transaction. The first commit then breaks the condition of the second.

**Fix.** Open. Not tried. Open each file once in a transaction.

**Test.** The case of this name.
