# One reset on a link that had just healed stopped a lane for good

**Found by** the simulation (seed 1000901604 at `79f33035`), and then shown on real nodes by an independent test.

**How it showed.** A third site relayed a lane while a link was down. The link healed, and the first connection with that lane's data was reset. The far site still had 4 of 12 files after 240 s, and `plait health` said healthy.
If the lost run was a light lane's, its node stayed "late" for ever, and all of the site's bulk lanes made way for it.

**Cause.** The relay's last runs brought the same bytes that the reset had lost. The puller therefore saw no gap. But it confirms only what a stream itself has brought, so the lost runs filled the author's window for good.
The author kept answering, so no time-out fired.

**Fix.** When the sender says where its last run on a connection ended, and the puller has all before that, it confirms that much. Each such word now either reveals a loss or empties the window.

**Cost.** None.

**Test.** `tests/faults/stalls/a_lane_goes_on_after_a_reset_on_a_healed_link.py`. In the simulation, `wan::a_lane_goes_on_when_an_earlier_stream_brings_the_window_that_a_reset_lost` and `wan::a_light_lanes_lost_run_does_not_starve_the_bulk_lanes`.
