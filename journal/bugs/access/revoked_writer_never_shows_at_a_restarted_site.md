# After `vouch`, a revoked user's write shows

**Found by** an independent test of access control, which showed a documented limit on real processes.

**How it showed.** A site missed a revocation while down, and started cut off. It acknowledged the revoked user's put. Once the operator ran `vouch`, the put showed, and after the heal it replaced the file at both sites. Without `vouch` it stayed hidden.

**Cause.** `vouch` does not pass on the revocations in its deployment directory, so `barred` judges the write by the old policy.

**Fix.** The call that vouches carries the directory's revocations, and the node takes them in first.

**Test.** `tests/faults/access/revoked_writer_never_shows_at_a_restarted_site.py`.
