# Two nodes pulled one backlog after a short partition

**Found by** the simulator, when other changes had shifted its timing.

**How it showed.** Over a megabyte crossed a thin link twice.

**Cause.** A neighbour had been asked for help as the partition began, and still kept the lane when it ended.

**Fix.** It forgets the request once no source is in reach.

**Test.** `a_backlog_drains_over_a_thin_link_without_being_sent_twice` in the simulator.
