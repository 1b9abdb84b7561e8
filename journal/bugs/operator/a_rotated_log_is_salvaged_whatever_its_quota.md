# A quota kept a rotated log from being salvaged

**Found by.** An independent test of the operator's tools.

**How it showed.** A site was lost after a log's rotation, and the container was at its quota. `declare-lost` said "c was not salvaged: quota exceeded". So flushed bytes, which must outlast a site's loss, were in no file.
`plait lost` listed them. It showed in 3 of 3 runs, and in neither of 2 without a quota.

**Cause.** The administrator's put of a salvaged file is exempt from the check for room, but not from quotas.

**Fix.** Open. Not tried. Raise the quota before `declare-lost`, or save the file from `plait lost`.

**Test.** `tests/faults/operator/a_rotated_log_is_salvaged_whatever_its_quota.py`.
