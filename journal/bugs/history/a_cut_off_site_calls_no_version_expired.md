# A restarted site that was cut off said that no site has a version

**Found by** the simulation (seed 21000110 at `67f0338b`), once a full disk no longer excused an expired read.

**How it showed.** A site had taken a put without its bytes while it was full. It restarted during a partition and was vouched for. A read of the past then failed as expired, though the other site had the bytes.

**Cause.** Bytes counted as gone once all known holders had denied them. The site had heard no other since its start, so it knew only its own.

**Fix.** That also takes a report from every node of the cluster. Otherwise the read fails as unavailable.

**Cost.** Beside a node that has been silent since such a restart, a read of bytes that are really gone waits for its time-out.

**Test.** `history::a_site_that_has_heard_no_other_since_its_start_calls_no_version_expired` in the simulation.
