# A retirement ends an early session that has seen nothing which is lost

**Found by** the simulation (seeds 40012543 and 40022649 at `eed5958d`).

**How it showed.** The session was told that its view has writes of a retired site that no other site has. All that it had read was at a site that was left.

**Cause.** The retired site's cut had passed a write of its own and held that log back. The early cut took over how far the lane was passed, and no other site gets that far. `unpublished` in crates/core/src/state/cuts.rs goes by that offset.

**Fix.** Open. Sparing the session would be worse: a write that depends on its whole view needs a cut that has passed as much, and would stay hidden. An early cut would have to end each lane at the last chunk that it contains, which a cut does not record. Not built.

**Test.** `known_issues::an_early_session_outlasts_a_retired_sites_write_that_it_never_saw` in the simulation, expected to fail.
