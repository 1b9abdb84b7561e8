# A reader moved the time over ten minutes ahead

**Found by** an independent test of access and quotas.

**How it showed.** After a minute of edited cuts and tokens, another user's new file was dated 612 s ahead.

**Cause.** Limited credentials could stamp 10 ms past the cut, and there can be over 100 cuts a second.

**Fix.** [The room past the cut now grows slower than the clock](one_client_cannot_use_up_the_clock.md).

**Test.** `tests/faults/access/limited_credentials_stay_within_ten_minutes.py`.
