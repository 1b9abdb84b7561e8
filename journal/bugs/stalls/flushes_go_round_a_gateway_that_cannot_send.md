# Flushes failed while one of two gateways could not send to the other site

**Found by.** An independent test of the core.

**How it showed.** A connection leaves a gateway that is silent for 2.5 s, and a site is cut off only if all its gateways are lost. One of Arden's two gateways could no longer send to Brisk, and
still answered within its site. Flushes with a time-out of 10 s then failed, and with a longer one they took up to 21 s. Nothing was lost.
The case failed in 2 of 4 runs, and the other two had flushes of 6 s. When the same node was no gateway, it failed in 0 of 2, and no flush took over 0.3 s. With both directions cut, flushes took under 4 s.

**Cause.** By reading: `Router::connect` picks a gateway at random each time, and remembers no failure. The broken one accepts each connection from its own site, so each attempt through it costs
the 5 s of `FIRST_SILENCE`, and the next attempt picks it again half of the time. A flush needs several connections.

**Fix.** Open. Not tried. Stop that gateway's node, or take it off the list with `plait admin gateways`.

**Test.** The case of this name.
