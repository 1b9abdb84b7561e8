# `retire` took a site of the last release for silent

**Found by.** An independent test of the operator's commands.

**How it showed.** Midway through an upgrade, `retire --yes` of a running 0.4.0 site succeeded, and its unflushed writes were
gone.

**Cause.** Any error in opening a session counted as silence, also a wrong wire version.

**Fix.** That of [a node that runs alone](retire_refuses_a_site_whose_node_runs_alone.md).

**Test.** That bug's case. The script that first showed it, which needs the program of 0.4.0, passed too.
