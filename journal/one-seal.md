# One seal for an acknowledgement

## The problem

A write whose batch overlapped the one before waited for a later batch. That [exposed a gap](bugs/store/a_gap_among_a_lanes_last_batches_raises_an_alarm.md) before it, which
would otherwise look like a torn write. But batches overlap just when a seal is slow, so every stall counted twice, and a shorter beat only made more writes wait twice.

## The rule

Two disks that hold the second of two batches without the first must tell a loss from a crash. They can if a crash never leaves that. So:

- The author closes a batch only once its own disk has synced the last, and the batch says that it *follows* it.
- The partner keeps a copy in memory until it has synced the unsealed batches that this follows.
- A gap before what a surviving batch follows is lost data.

| Case | What happens |
| --- | --- |
| A torn write | Only the last batch on each disk can be torn, or batches that do not follow each other. |
| A lost message | The partner writes nothing behind it, and the author sends all again. |
| A change of partner | The new one gets all from the first batch without a copy, also later ones that the old one confirmed. |
| An old disk | It is a state that a crash could have left. |
| A slow partner | It syncs each batch alone, so a fixed beat would build a queue. Batches are at least a third of the oldest one's age apart, and at most six are unsealed. |
| A batch that is full before its turn | It follows no more than the last did, and its writes wait for a later batch as before. A stream would otherwise get 1 MiB for each sync. |

One alarm is new: a batch that only its author had synced rots there, and the next survives. Nothing tells that from an acknowledged one whose partner was lost.

## Options

| Option | Outcome |
| --- | --- |
| Acknowledge at once, and write the later batch anyway | On paper. A power cut in those milliseconds leaves no evidence. |
| Write batches together, and drop at a start what follows a torn one | On paper. It cannot be told from one that rotted, so acknowledged writes would go. |
| One batch in flight, with bulk sockets paced by the kernel | In the table, and in commit `330d956e`. Pacing made other sites' lanes take 93 ms to seal at p99, against about 30. |
| **Each disk syncs in order** | Chosen. |

Fifteen four-core machines, 3,000 writes a second each, for 20 s. **Each row is one run**, on hosts that took 3 to 55% of a core from the median machine, so the
p99s of the variants cannot be ranked. The medians and the processor time can.

| Build | Acknowledgement p50, p99, ms | Node's CPU for a write, µs |
| --- | --- | --- |
| 0.8.0, four runs before and after | 10.0 to 11.3; 78 · 48 · 30 · 51 | 146 to 166 |
| One seal, a 4 ms beat, a thread for bulk links | 7.1, 30 | 196 |
| and no naps, as in all rows below | 7.6, 27 | 200 |
| a 3 ms beat, and shipments every 20 ms | 7.1, 46 | 220 |
| shipments every 30 ms | 7.8, 37 | 195 |
| paced sockets | 7.4, 37 | 194 |
| one batch in flight, and paced sockets | 7.6, 37 | 185 |
| one thread | 7.7, 42 | 181 |
| **a 6 ms beat** | 8.7, 28 | 168 |
| The bare path, at 2, 3, 4, 5 and 8 ms | 4.9 to 8.6; 23 · 23 · 19 · 22 · 20 | |

We expected a shorter beat to shorten the tail. It does not, even for the bare path: the tail is the hosts' stalls. The least mean is half a beat, the generator's 1.1 ms and
a seal of about 4 ms, or 8 ms at a 6 ms beat, against 9.6 measured. The bare path also asks a second partner after 6 ms, which Plait [does not](slow-partners.md).

On quiet hosts, one run each of 25 s, and of 10 s for the bare path:

| Build | Acknowledgement p50, p99, ms | Node's CPU for a write, µs |
| --- | --- | --- |
| Two seals, an 8 ms beat, one thread | 9.7, 22.8 | 176 |
| One seal, a 4 ms beat, a thread for bulk links | 7.0, 13.2 | 234 |
| The bare path | 4.4, 10.6 | |

On busy hosts, with the beat below, 60 s gave a p99 of 49 ms against the bare path's 19, for 184 µs. A stall of either disk still holds a write up, and one of the author's delays the next batch.

So the processor time was not won back. By the first table, the 6 ms beat returns about 30 µs, and the second thread costs about 20.

## The beat

It went by the node's own share of its machine, so a node on a large, idle server waited 8 ms. It is now limited by the machine's idle cores: 8 ms with one, 6 ms with two, as in
the runs above, and 2 ms with twenty.

## Records that borrow still take two seals

A rename is acknowledged only if both machines' bars allow it, and either disk may be the one that is left. So both must learn the outcome, which is a second round.
If the author acknowledged before that, an old disk could bring back an acknowledged rename that is then dropped. If the first batch claimed the outcome, a node that dies with the only
copy would leave [a record that needs an operator](bugs/stalls/paused_node_leaves_no_stuck_record.md).

## Writes that a program waits for

A mount with many writers never looked like one writer that waits for each acknowledgement. So the client now marks such writes, and they close their batch, and a rename's second one, ahead of
the beat. Three in each gap may. In the simulation, at an 8 ms beat, a put then takes 2.4 ms in place of 6.4, and 200 of them in 200 ms make 111 batches.
