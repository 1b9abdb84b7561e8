# A delete that worked raised another call's quota error

**Found by** an independent test of the Python client.

**How it showed.** After a refused `pipe`, about one in five of the next appends, renames and deletes raised `QuotaError`, and
took effect.

**Cause.** The session kept the refusals that no caller was waiting for, and gave one to the next `publish`. A wait for all writes
also failed with any other thread's refusal.

**Fix.** A refusal goes only to the call that made the write. A wait for all writes ends when each is acknowledged or refused. A
caller that does not await its writes gets their refusal from the `sync` of its own series.

That was not enough for a call that followed at once: it was queued behind the blocks or files that the refused call still had under
way, and refused with them. So a large write and a copy are each a series too, and a refused block takes no other caller's write along.

**Test.** `tests/faults/refusals/a_quota_error_belongs_to_its_own_call.py`, and `tests/test_refusals.py`.
