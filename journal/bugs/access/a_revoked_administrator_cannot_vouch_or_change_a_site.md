# A revoked administrator can vouch for a restarted site, and change its topology

**Found by.** A developer, while keeping [her topologies](no_other_site_takes_her_topology.md) from other sites.

**How it showed.** A site was down during a revocation, and started cut off. Her `vouch` ended its wait, and her change of its
shards stayed after the heal.

**Cause.** The site has not heard of the revocation, and views and removals cannot be taken back.

**Fix.** None exists while administrative credentials are enough for these acts. Take a second run in which nobody revokes her.
The site's disks and messages are the same in both until the heal. In that run her `vouch` or `retire` is the only way to end the
wait, and the other site may never return.

So such a site asks for more: `authority.key`, whose holder no revocation stops anyway. The command signs a second certificate for the
administrator's own key and terms, with one more name in it, and keeps that in memory. She is then the same bearer to every other rule. A
certificate under a name of its own would have let her topologies past the other sites. `admit` takes the key too.

**Cost.** An administrator who has only a client file cannot vouch for a site that waits, or change its topology. A Rust program loads its file with
`load_as_operator`. Without the key, such a call waits up to 3 s after a start, in case word from another site is on its way.

**Test.** The case of this name, and `what_cannot_be_undone_takes_the_authoritys_key_until_the_site_has_heard_another` in the simulator.
