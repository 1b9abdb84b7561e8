# Leases that move

## The problem
Once the simulation stopped excusing an expired view after any fault, 14 of 112,000 seeds had one expire while a running session
held it. Twelve were the product's fault, though a script had long shown a view outlasting a node's restart. None had left the node down.

| Cause | Fix |
| --- | --- |
| A survey waited a lease's term for a silent node, and then went by the answers that the others had given before its sessions came. | A wish is the meet of two surveys in a row. |
| Removing a dead node ended that wait at once. | Each node wishes for nothing for a term after it hears of a removal. |
| A session that had moved a few times waited 3.6 s for a silent node, and the shortest term is 2 s. | With leases, it waits half a term at most. |
| A node whose disk was too slow to consent was left out as silent, but its sessions stayed. | Asked again, it tells of its leases without consenting. |

## Options
| Option | Verdict |
| --- | --- |
| Drop the wish of a survey that took long | Where every survey is slow, nothing would be freed. |
| Meet two surveys only after a silence | A lease can also move between two answers to one ordinary survey. The rule for all costs a sixteenth of a window. |
| A least term of 5 s | It slows freeing beside every silent machine, for the sake of sessions that can as well move sooner. |
| Send a slow node's sessions away | They may have nowhere better to go, and come back to their own machine. |

None of these was measured: each fix has a script in `floor/failover.rs` that fails without it.
