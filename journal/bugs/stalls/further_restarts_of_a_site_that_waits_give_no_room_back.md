# Each further restart of a waiting site gave a quota's room again

**Found by.** A developer, by reading.

**How it showed.** With a quota of five files, a site that was cut off took nine in three restarts.

**Cause.** The site counted once, at its stored cut. That holds back every log that was opened during the wait, and only the
nodes' memory had their charges.

**Fix.** While the site gives no views it counts about once a second, at the stored cut with its own held logs released. A node
drops the charges that such a count includes. A cutter that has kept running counts that way too. Cost: writes that will never
show count until the wait ends.

**Test.** `access::further_restarts_of_a_site_that_waits_give_no_room_back` in the simulator.
