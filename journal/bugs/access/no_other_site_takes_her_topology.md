# A revoked administrator could retire every other site from a restarted one

**Found by.** A developer, by reading.

**How it showed.** A site missed a revocation and started cut off. The revoked administrator retired the other site there, whose
nodes stopped for good at the heal.

**Cause.** A topology spread with no word of who had set it.

**Fix.** A node that has heard no other site since its start notes who sets a topology, in the policy, and that name travels with
the topology until a node that has heard one passes it. Another site refuses it if the name is revoked. Her own site keeps it,
since a removal cannot be undone and a good operator needs `retire` at a site that waits. Nor can her `vouch` be undone. The note
and the topology are saved side by side, so a power cut in that instant can keep only the topology. Cost: if a good administrator
is revoked before the sites meet, her change needs `apply` again.

**Test.** `access::no_other_site_takes_her_topology` in the simulator.
