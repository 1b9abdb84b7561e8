# After a restore and a `vouch`, a node's revoked key works again

**Found by.** An independent test of the operator's commands.

**How it showed.** A cluster's only site was backed up, and a node's key was revoked by `rotate --finish`. The site was restored and vouched for.
A node that then started with the revoked key and an empty disk joined the site and was sent the data. With a backup from after the revocation it stays shut out.

**Promise.** `vouch` "also brings the site the revocations in the deployment directory" (docs/recovery.md), and `rotate --finish` "revokes the earlier keys" (docs/access.md).

**Cause.** The register keeps that revocation only in `former_nodes`, the list for clients. `Register::policy` in crates/net/src/deploy/register.rs makes no
`revoked_before` for a `Subject::Node` from it, so no later command sends it again, but for another `rotate --finish`. By reading, `vouch` does not send the list for clients either,
since it takes `Register::policy` and not `Deployment::policy`.

**Fix.** `vouch` sends the deployment's whole policy, and the keys that a rotation ended. A removed node's key stays out of it, since that node must still hear of its removal.

**Cost.** None. A first attempt put them into every amendment, which [made `revoke` fail](a_restored_site_confirms_a_users_revocation_after_a_rotation.md).

**Test.** The case of this name.
