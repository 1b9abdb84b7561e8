# A revoked administrator can vouch for a restarted site, and change its topology

**Found by.** A developer, while keeping [her topologies](no_other_site_takes_her_topology.md) from other sites.

**How it showed.** A site was down during a revocation, and started cut off. Her `vouch` ended its wait, and her change of its
shards stayed after the heal.

**Cause.** The site has not heard of the revocation, and views and removals cannot be taken back.

**Fix.** None exists while administrative credentials are enough for these acts. Take a second run in which nobody revokes her.
The site's disks and messages are the same in both until the heal. In that run her `vouch` or `retire` is the only way to end the
wait, and the other site may never return.

What would end it is to ask more at such a site: a proof that the command holds `authority.key`, whose holder no revocation stops
anyway. It was not built, since `Session::vouch` has only the credentials, as has an operator who keeps that key elsewhere.

**Test.** The case of this name, which is expected to fail.
