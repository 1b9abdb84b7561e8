# Nodes refuse an operation whose time is over a year ahead

The design said that no node refuses an operation for its time. Within 100 executions, the client fuzzer
made a correct session lose an acknowledged append. Another client had stamped a write near `u64::MAX`.
Cuts carry their highest time and sessions stamp above all that they have seen, so every later stamp
saturated. Readers count equal order keys once, and took the second append for a resent first. Times
never fall, so the cluster would not have recovered.

| Option | Outcome |
| --- | --- |
| Clamp the time at the node | A resent operation could get another key at another node, and count twice. |
| A fixed ceiling | A write just below it pushes every other session over it, for good. |
| A year past the clock alone | A site whose clock is years behind could not write after reading from the others. |
| A year past the later of the site's clock and the node's cut | The ceiling rises with whatever it let through, so about 500 writes use up the range. |
| A year past the clock, or just past the cut | [Chosen](bugs/access/one_client_cannot_use_up_the_clock.md). |

The refusal tells the session to try another node and drops nothing, so a node whose cut lags costs only
time.

Limited credentials have a ceiling of 10 minutes. Once random runs used them, 1 of the first 500 such seeds left a
session unable to write: it had stamped from a clock that then stepped back by hours. A ceiling of a day would have
covered that, and let any client skew all containers' times by as much. Instead each node measures from the highest clock
that it has known, and from the early cuts that it has offered.
