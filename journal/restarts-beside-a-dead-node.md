# A restart beside a dead node

This is a design. None of it is built, and the arguments below have not been tried in the simulator.
`tests/faults/stalls/a_restart_beside_a_dead_node_stops_nothing.py` is marked `xfail` until it is.

D is a dead node, and R one that restarts. R is then [no witness](witnesses.md) until D is heard, so `plait flush`, `rmdir` and a directory's `mv` fail until an
operator vouches. The fear is one write: R and D acknowledged it together, it was never published, and R's disk has lost it.

## What no design can give

Take two runs. In the first, R goes away and comes back. In the second, R and D are both running meanwhile, cut off from the rest. They acknowledge a write, D dies
again, and R comes back on a copy of its disk from before. The majority gets the same messages in both, and R has the same disk.

So these three cannot all hold: any two machines acknowledge, from their start; any disk may go back; and a flush after R's return works and misses nothing. A design
chooses how small the exception is. Only freshness is at stake: D keeps the write, and it shows when D returns. **Removing D would destroy it, so `remove` and `retire` keep
today's rule under every option.**

Two silent machines can acknowledge together with no disk going back. No option excuses those.

## Options

| | Covers | Gives up |
| --- | --- | --- |
| 1. Trust a disk that says that it stopped cleanly | clean stops | Any cold backup says so. Such a restore is what the rule is for. |
| 2. Record that D's writes are all published. Nobody pairs with D again before a majority has dropped that record | stops and crashes | D and one other machine cannot acknowledge in a split. A disk from before the record does not know of it. |
| 3. The same, but in a split the pair goes on, after each has noted so on its disk | stops and crashes | A flush misses the write if D returns in a split with R, and R's disk then goes back. |
| 4. As 2, but each node's promise lasts some seconds, and rounds renew it. A successor that is heard within that time is a witness | restarts within those seconds | The pair waits that long in a split. It rests on the rates of clocks, and covers no reboot. |
| **5. A node hands over before it stops** | clean stops, however long | A flush misses the write only if a whole process of R ran unheard by the others, beside D, and its disk then went back to a copy made after the hand-over. |

Build 5. It needs no record about D, changes nothing on the path of a write, and has the exception that an added node's first process has already. Add 4 later if crashes
beside a dead node prove common. Until then those still need `vouch`.

## The hand-over

A witness has on its disk each write that it has helped to acknowledge, unless that is published. Once it helps with no more, and all that it holds is published,
nothing rests on that disk.

1. On SIGTERM a witness stops sealing and confirming copies, for good. Its sessions move, and its card says so, so that authors take other partners.
2. It waits for a published cut that reaches a roundup's goal for its own holdings.
3. Its card then names that cut as its hand-over. It exits once a round that began after that card is published, or after 2 s without one, which leaves things as they are today.
4. The next process starts in doubt as ever. Its card names the last round that its disk had stored *at the start*.
5. Each node remembers the last two processes that it has heard of for each neighbour, and their hand-overs. It tells them in its answer to the roundup that ends doubts.
6. That roundup takes R for a witness if a majority of the site says that the process before this one handed over, no answer knows of another since, and R's disk had that cut.
   Then only D's machine is unsure, `Site::hiding` is empty, and the roundup ends R's doubt as usual.

A rolling restart works, since each node is a witness again before the next stops. `plait health` must fail until then, or a script will go on too soon.

## Traps

- **A stale directory.** A node that was cut off may become the cutter, and still list a hand-over that a later process has used up. So step 6 asks all, and does not go by a listing.
  Processes have no order but that in which a node heard of them, and an old listing must not revive one.
- **A node that has restarted since remembers nothing.** It abstains. After a power cut of the whole site nobody remembers, which is right. At a site of three with D dead, the majority is R and
  one other, so R's own word has to count towards it.
- **A node in doubt cannot hand over,** and one that finds a damaged batch during step 2 must give up.
- **A confirmation on its way.** An author may count R's copy after R has gone. Step 2 has to wait for all that R confirmed, sealed or not. Only R's own unsealed batches are left out.
- **A stop must not hang.** Without a majority, or with a hung disk, it exits at the time-out. When a whole site stops, each node would wait out those 2 s, so it should leave as soon as it has no majority.
- **The cutter's own stop.** It has to run the rounds of steps 2 and 3 itself.
- **While R is down,** two machines are silent, and flushes fail as today. Its successor may be running unheard.
- **Removal.** A node that was cleared by a hand-over must stay in doubt for inventories until D is heard, so it needs two doubts. `doubt_after_removals` goes by the strict one.
- **Locks.** A voter recovers its votes only once its doubt has ended, or when it is asked. At a site of three it then hears one other voter. Check that its proof needs no more than the roundup.
- **Other sites.** `lane/unheard.rs` waits for silent nodes elsewhere once two machines are in doubt. That is about copies, and should go by the strict doubt.
- **The oracle** must allow the exception above and no more. The cases on old disks must pass unchanged. Where one takes its backup after a clean stop, the process that follows is heard, and uses the hand-over up.

## Files

| Where | What |
| --- | --- |
| `crates/node/src/lib.rs`, `crates/core/src/input.rs`, `state/io.rs` | A signal becomes an input, and the node says when to exit. `plait dev stop` and the systemd unit must wait for that. |
| `crates/core/src/lane/handover.rs` (new), `holder.rs`, `sealer.rs` | Steps 1 to 3. |
| `lane/doubt.rs`, `lane/roundup.rs`, `state/testimony.rs`, `state/directory.rs`, `report.rs` | Steps 4 to 6. |
| `crates/protocol/src/wire/round.rs`, `wire/roundup.rs` | The fields of the card and the answer. Nothing on disk changes. |
| `crates/model/src/status/witness.rs`, `crates/core/src/home/admin/stocktaking.rs` | The two doubts. |
| `crates/sim/src/world/faults.rs`, `random/nemesis.rs`, `client.rs` (`site_lacks_witnesses`), `oracle/` | A clean stop as a fault, also one that is cut short, and the exception. |
| `docs/guarantees.md`, `docs/deployment.md` | The exception, and rolling restarts. |

Write these scripts first: a rolling restart with a node dead, at three nodes and at five; a stop in a split with D; a hand-over, a heard process, and a restore to the hand-over, also with a
stale cutter; a hand-over and an empty disk; and removing D after a hand-over.
