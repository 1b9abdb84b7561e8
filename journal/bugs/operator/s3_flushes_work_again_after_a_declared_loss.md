# After a declared loss, a busy S3 endpoint failed every flush

**Found by.** An independent test of the operator's tools.

**How it showed.** Puts with `x-plait-flush` still got 503 after 40 s, while `plait put --flush` worked.

**Cause.** A session from before a declaration can never flush. The endpoint replaced only those that had ended or were idle.

**Fix.** It also replaces one that has heard of a later loss. Each S3 write depends on all that its site has published, so no order is lost with the session.

**Cost.** None.

**Test.** `tests/faults/operator/s3_flushes_work_again_after_a_declared_loss.py`.
