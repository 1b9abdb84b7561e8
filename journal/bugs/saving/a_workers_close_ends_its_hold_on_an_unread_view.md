# A worker's `close` was suspected of leaving a hold

**The lead.** A forked worker that closes an inherited view without reading it might go on holding back freeing.

**What was found.** It does not. `close` drops the view's `Hold`, and the thread that has the lease looks for that four times a second, whether the close came
before or after the lease was taken. Nothing was changed.

**Test.** `test_a_worker_that_closes_a_view_unread_holds_nothing_back`.
