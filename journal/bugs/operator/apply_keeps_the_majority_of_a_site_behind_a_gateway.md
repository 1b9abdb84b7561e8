# `apply` costs a site behind a gateway its majority

**Found by.** An independent test of the operator's tools.

**How it showed.** Brisk had two nodes behind a gateway. The operator at Arden ran `grow` for two more, and `apply` before they were installed. It succeeded, and Brisk then served no read.
The manual says that `apply` refuses while so many new nodes are absent that the site would lose its majority, and that `plait admin` works from any one site. It takes plain use.
2 of 2 runs failed, and 0 of 2 without the firewall.

**Cause.** By reading: `Cluster::check_growth` in `crates/cli/src/commands/admin/cluster.rs` looks only at the sites where the command has a session. The others get the topology
from those, unchecked. `check_room` skips such a site too.

**Fix.** The check covers every site, and asks the old nodes of one behind a gateway through the others. Its new nodes count as absent, and join by themselves once all of them run. `check_room` still skips such a site.

**Cost.** None.

**Test.** `tests/faults/operator/apply_keeps_the_majority_of_a_site_behind_a_gateway.py`.
