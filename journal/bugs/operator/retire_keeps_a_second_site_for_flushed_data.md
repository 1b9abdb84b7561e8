# `retire` left flushed data at one site

**Found by** an independent test of the operator's commands.

**How it showed.** The loss of one more site took 180 flushed files.

**Cause.** It looked only at the retiring site's own writes, and not at what that had confirmed for others.

**Fix.** All that the site holds must be at two others, where two remain. See [witnesses](../../witnesses.md#inventories).

**Test.** `tests/faults/operator/retire_keeps_a_second_site_for_flushed_data.py`.
