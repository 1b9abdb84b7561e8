# A snapshot lacked a file that was published before it

**Found by.** An independent test of views.

**How it showed.** A session on the minority's side of a split site made a snapshot, which lacked a file from ten seconds earlier
for good.

**Cause.** It named its node's last cut.

**Fix.** `Session::refresh` waits for a round that began after the call. Making, listing, opening and deleting snapshots begin
with it, at the cost of that round.

**Test.** `tests/faults/views/a_snapshot_has_all_that_was_published.py`.
