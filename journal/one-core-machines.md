# Spend the visibility budget on fewer events, and do not go to 1,000 machines

## The problem

No run on one-core machines was fresh. At 200 writes a second the median machine of 30 was 63% busy, with 385 syncs,
2,400 packets and 15,000 task switches a second, and acknowledgement p99 was 50 ms. Visibility used a third of its second.
The clue came from a partition: at 300 a second, p99 fell to 17 ms while one site's lanes did not flow.

## What was tried

30 machines at 500 writes a second each, 15 s on a new cluster, one run each.

| Change, on top of the row before | Idle | Syncs/s | Packets/s | Acknowledgement p50, p99, ms | Visibility p99, ms |
| --- | --- | --- | --- | --- | --- |
| none: batches every 6 ms, shipments 35, rounds 55 | 22% | 384 | 2,826 | 13.4, 125 | 545 |
| links delay their TCP acknowledgements | 26% | 389 | 2,304 | 11.8, 120 | 643 |
| shipments every 100 ms, rounds 150 | 35% | 332 | 1,977 | 9.9, 79 | 602 |
| batches every 10 ms | 41% | 226 | 1,784 | 12.3, 60 | 692 |
| 8 ms, and the main thread naps 1 ms | 39% | 264 | 1,902 | 12.0, 78 | 655 |
| 8 ms, and `SCHED_BATCH` instead | 39% | 259 | 1,841 | 11.1, 67 | 602 |

The last two gained nothing here. The pace became 8, 100 and 120 ms for a node that uses 14% of its machine. Rounds stay
well under the 200 ms after which a node starts to doubt its cutter. A rule by the number of cores would have been
simpler, and would have made every command on a two-core laptop wait for such a round.

Links carry data one way, so no reply carries their acknowledgements and Linux sent one for each message. Replies on the
same connection would save the rest, but gateways and the failure handling of links assume one direction.

**Couriers.** Every keeper fed every replica in every round: 3,400 messages a round at a site of 100, and 36,000 at one of
333. With one courier for each group of about √N keepers that is 540 and 2,600. At 300 writes a second, one run each:

| Machines | Feeds | Packets/s | Acknowledgement p99, ms | Visibility p99, ms |
| --- | --- | --- | --- | --- |
| 102 | direct | 2,184 | 47 | 553 |
| 102 | couriers | 1,981 | 49 | 631 |
| 300 | direct | 2,486 | 78 | 1,004 |
| 300 | couriers | 1,667 | 48 | 791 |

They break even at 34 nodes a site, and start above 24 so that a site has one size at which it becomes large. `8193fda`
has both ways: small sites still feed directly.

**The first second.** Its p99 was 150 to 300 ms, which alone is most of the 1% of a minute. A new virtual machine's
memory is cold, so timed runs follow a warm-up. The rest was the pace: its meter took most of a second to notice the load. With
samples every 50 ms, the first second's p99 on 102 warm machines was 37 to 102 ms in five runs, against 94 and 172 before.

**Calmer balancing** (a copy leaves only a machine that has stood out for 4 s) gave 36 and 43 ms against 36, and was dropped.
With no balancing at all it was 60 ms.

## What was not built

- **One sync for all of a node's lanes.** After the new pace, about 210 of 260 syncs are the two that acknowledge, and those
  come at different moments. A shared journal would write every byte twice to save the other 50.
- **Sending a late batch to a second partner.** Four in five slow seals were the partner's or the network's, so it might
  have helped. But each would leave a scrap of the lane on a third node, and every scrap is an entry in the directory.

## Why not 1,000 machines

The gate was 1,500 fresh writes a second on each of 300, and the design cannot get there on these machines.

- With nothing else to do, the median machine moves the five copies of 2,750 writes a second, and the slowest 1,150. Six
  writer processes, TLS and the index share that core.
- The host starts to hold a machine back once it is about 70% busy. At 1,000 a second it takes 7 to 15% of the median
  machine's time, and over 20% of the worst one's.
- The guest kernel's own memory monitor runs for 6 to 14 ms twice a second, on the writer's machine and on its partner.

Fewer copies would cut the bytes, and one remote copy is an option already. Anything less gives up a promise.

Later runs bore this out, with one surprise: the hosts matter more than any change above. On quiet hosts 30 machines were fresh
at 1,000 a second, and at 1,500 for 30 s. Ninety minutes later, new ones were not fresh at 600, and the unchanged generator took
nearly twice the processor time. 300 machines were saturated at 1,500.
