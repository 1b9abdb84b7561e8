# A write showed without a cause that only a dropped cut had

**Found by** the simulator (seed 43), once a change to shipping had altered its trace.

**How it showed.** A site came back on disks of different ages. A session that had outlived that sent a write, and a cut then had it without the session's earlier one.

**Cause.** A keeper leaves out the causes that its node's cut has. That was still the cut from the disk, which the site had gone on without. The node dropped it and started the keepers of
other lanes anew, but not those of its own.

**Fix.** The keepers of a node's own lanes leave nothing out until a cutter has sent a cut.

**Test.** `old_disks::restored::a_write_waits_for_a_cause_that_only_its_nodes_dropped_cut_had` in the simulation. It fails with the planted bug `trust-the-disks-cut-for-causes`.
Two earlier scripts passed even so. They kept the site's rounds from the node, which then ran one itself and dropped its cut before the write came.
