# An open view expired if its credentials could only read and it was opened by a cut's string

**Found by.** An independent test of the core.

**How it showed.** The cluster must keep what a view shows until it is closed. A job with `--read` credentials opened a view at a cut that `plait cut`
had just given. A window later its reads raised `ExpiredError`, though the view was open and the file had never changed. A writer's `view.cut` does the same.
It takes only plain use: a lane that was quiet before the cut is written again, in any container. It failed in 4 of 4 runs, and in 0 of 2 with `--write` credentials.

**Cause.** A writer's cut leaves out the lanes that have not grown since the floor, and a node can put them back only while the prepared floor has not passed the cut.
A reader's lease does not hold the floor, so a reader needs whole cuts. It gets those for its own views, but `Session::view_at` keeps the short cut that it was given.
Once the floor moves in one of the missing lanes, `Pledge::restore` fails. `Leases::renew` also joins such a cut with the prepared floor, so the lease moves on with the floor.

**Fix.** Open. Not tried. Take the cut with credentials that may only read, or use a snapshot.

**Test.** The case of this name.
