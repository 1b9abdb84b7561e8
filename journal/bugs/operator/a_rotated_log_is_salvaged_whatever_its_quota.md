# A quota kept a rotated log from being salvaged

**Found by.** An independent test of the operator's tools.

**How it showed.** A site was lost after a log's rotation, and the container was at its quota. `declare-lost` said "c was not salvaged: quota exceeded". So flushed bytes, which must outlast a site's loss, were in no file.
`plait lost` listed them. It showed in 3 of 3 runs, and in neither of 2 without a quota.

**Cause.** The administrator's put of a salvaged file is exempt from the check for room, but not from quotas.

**Fix.** One rule, `Op::salvages`, exempts it from both. The put stores no bytes.

**Cost.** The container can end up over its quota, and then takes no new files until some are deleted.

**Test.** `tests/faults/operator/a_rotated_log_is_salvaged_whatever_its_quota.py`.
