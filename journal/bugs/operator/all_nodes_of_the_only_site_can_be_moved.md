# `apply --move` cannot move all nodes of the only site

**Found by** an independent test of `--move`, which 0.13.0 lacks.

**How it showed.** All three nodes got other addresses in `topology.toml`. `apply --move` failed with "no site answered", and stopped no node. Once the new machines ran with the edited file, a plain `apply` succeeded,
though no old disk had stored its move.

**The promise.** The steps of "Move a node" in docs/deployment.md.

**Cause.** `Cluster::open` dials only the addresses of the edited topology, so it learns the old ones only from a node that stays.

**Fix.** Open. Move the nodes in two turns.

**Test.** The case of this name, expected to fail.
