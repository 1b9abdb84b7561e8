# A marker was stored behind refused files

**Found by** an independent test of the Python client.

**How it showed.** At a quota of bytes, `put_many` raised and two parts were missing, but the empty `_SUCCESS` after them was
published.

**Cause.** After a refusal the session dropped only the queued operations that carried data, and sent the others again.

**Fix.** A caller that starts writes without waiting for each makes them a *series* (`Session::in_order`). One refusal ends the
series: its queued writes are dropped and its later ones fail at once, so there is no moment between the refusal and the caller's
hearing of it in which one can slip through. Other callers' queued writes are dropped too if they add bytes or files. Their
deletes, renames and changes of attributes go on, since those have no order with the refused write and must work at a quota. It
costs a reference count for each write.

**Test.** `tests/faults/refusals/put_many_stores_nothing_behind_a_refused_file.py`, and `crates/protocol/tests/session.rs`.
