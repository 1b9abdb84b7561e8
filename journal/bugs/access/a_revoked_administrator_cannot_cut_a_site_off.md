# A revoked administrator could cut a restarted site off for good

**Found by.** A developer, by reading, and then on real processes.

**How it showed.** A site missed a revocation and started cut off. The revoked administrator revoked the other site's node keys
there. After the heal the site went on waiting, and flushes to it failed.

**Cause.** Her [unchecked act](revoked_administrator_cannot_revoke_at_a_restarted_site.md) was in force for links too, so the word
that would undo it could not arrive. Revoking her again at that site was as unchecked as her own act.

**Fix.** A link is refused only for a revocation that is for good. That goes for the site's own nodes too, since those behind a
gateway hear of nothing but through it. A node confirms the revocation of nodes' keys only once it is for good there, so
`rotate --finish` fails at such a site, and says why. Cost: a site that has restarted shuts out no node's key until it has heard
another or is alone. `revoke --key` of a node's earlier key still succeeds there before it takes effect, since a key id does not
say whose it is.

**Test.** The case of this name, and `rotate_finish_fails_at_a_site_that_waits`.
