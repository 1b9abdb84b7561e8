# A directory's rename that timed out in an outage ended its session

**Found by.** An independent check of clients' records under faults.

**How it showed.** A site was down for longer than the time-out. Once it was back, 12 of 72 sessions that had been renaming directories raised `ClosedError` for every call.

**Cause.** The rename stayed queued, and the restarted site refused it for its lost claim. An earlier node might have stored it, so no later write could pass it. Only a file's rename was finished without its caller.

**Fix.** The session claims the names again and gathers the site's writes. It sends the rename again if that has taken effect, or if every file is as the rename found it, the target is vacant and the source has gained nothing.

**Still open.** The session still ends if somebody has changed either tree, or if the directory has over about 250 entries, which one request cannot check. Dropping the rename would let it show after later writes.

**Cost.** None without the fault.

**Test.** `tests/faults/record/a_session_outlasts_a_rename_that_timed_out.py`.
