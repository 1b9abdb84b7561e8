# A cluster whose sites are all restored serves a revoked user

**Found by.** An independent test of the operator's commands.

**How it showed.** Both sites of a cluster were backed up, a user was revoked, and both were restored from copies. They served at once. The revoked user read a file and
replaced it, and her write stayed after `vouch` for both. A cluster of one site waits for `vouch` there, and then refuses her.

**Promise.** A node refuses revoked credentials "before it serves its first read, if it restarts, even on an old disk" (docs/access.md), and "revoked credentials stay refused"
(docs/guarantees.md). No page says to revoke again after a restore.

**Cause.** `Context::is_restored` in crates/core/src/state/restored.rs ends once the node has heard every site, even if each of them has only a backup's word too.
Only the deployment directory has the revocation, and nothing waits for that.

**Fix.** Open. Not tried. The rule that hearing every site ends the wait is deliberate. Without it, each cluster that is moved to new disks would need a `vouch`, as a lone site does.

**Test.** The case of this name.
