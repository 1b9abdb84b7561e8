# A machine that moves too few bytes

## The problem

On [498 machines](the-peak.md) the worst write showed after 6.9 s, and the first 12 s were bad. Its lane waited 5.9 s at an author that lost 2.3 of four cores, and was sealed at a keeper that lost 2.4.
On 102, a gap of 2.02 s was first put down to a paused node. It was in the second of the kill, had begun two seconds before that, and the slowest keeper was a starved one. The pause cost 1.23 s.

The simulation's starved nodes stood still for tens of milliseconds and were then infinitely fast. That is what *swamped* looks for. The real ones also moved too few bytes, since their
network runs on their own cores: one sealed in 913 ms at p99, and no disk took over 166.

`crates/sim/tests/sim/peak/starved.rs` has three sites of eight, where every node writes. A starved machine moves 60% of the bytes that it should, shared equally among its connections, and never stalls.
With the old rules, writes there timed out. The least possible is about 0.6 s to notice, and as long again to pass what has queued.

## What was wrong, and what each change gained

The longest time in seconds from a write until all sites had published it, for one seed. `ccf61214` has a switch for each change, and each row leaves one out. Without a fault it is 0.38.

| Left out | One starved machine | And its two keepers | Two neighbours | A neighbour dies 5 s later |
| --- | --- | --- | --- | --- |
| All | time-out | time-out | time-out | time-out |
| **Nothing** | 1.8 | 2.0 | 2.3 | 1.0 |
| A node whose seals are slow has few, and fewer than 12 in half a second did not count. They do now. | 3.4, for good | 9.5 | time-out | 9.4 |
| The cutter finds late lanes from the other sites' cuts, and empties their strained keeper. It lost one copy every 2 s, and the lanes that it kept last. | 8.7 | 7.5 | 9.7 | 6.6 |
| Such a lane goes to its successor, whose connections are open. | 1.9 | 2.5 | 2.9 | 1.0 |
| A slow author's backlog comes from its partner. | 1.8 | 2.2 | 2.3 | 1.0 |
| A sealer keeps a second slow partner while that confirms anything. Each change sent all unsealed bytes again. | 2.0 | 2.0 | 2.3 | 1.0 |
| A node that is avoided, or was just emptied, is given no copies. It looks idle. | 1.8 | 2.0 | 2.5 | 1.0 |
| Nor does it stand in for a dead node. | 1.8 | 2.0 | 2.5 | 1.9 |
| It stays avoided while it is more strained without writers than others are with theirs. | 1.8 | 2.0 | 2.3 | 1.7 |

One more was found by reading. Only the writers of the shared lane were sent away. But a node that ships little puts its busiest writers in the bulk lane, so those stayed for good.
Now only writers of large files stay, and those over 32 MiB a second. `a_busy_writer_of_small_files_leaves_it_too` fails without that.

## On separate machines

One set of 102 busy machines ran that commit at 3,000 writes a second each, once with the changes and once without. The hosts took more during the second run, so it proves no gain.

| | s | Acknowledgement p99, ms | Visibility p99, worst, ms | Stolen at the worst machine |
| --- | --: | --- | --- | --- |
| With | 60 | 49 | 532, 1,573 | 1.8 |
| Without | 40 | 70 | 598, 1,335 | 2.5 |

At 2,100 a second, killing a node of each site left gaps of 0.29 s in acknowledgements and 1.21 s in visibility. Pausing one left 0.54 and 1.02 s.
The longest gap in acknowledgements, 0.82 s, came in the third second and without a fault.

On 15 calmer machines, three pairs of 25 s ran in turn. Acknowledgement p99 was 28, 29 and 23 ms with the changes, and 33, 25 and 24 without. Visibility p99 was 0.37 to 0.42 s in all.
The cutters moved copies 40 times with them and 22 without, for a reason that is not known. One run on another set had a visibility p99 of 1.3 s, which was not traced.

## What failed

- Emptying every node that both lags and is slow changed no figure, and was removed.
- My first model priced each message by the connections that were busy when it was sent. A queue then drained as slowly after the work had left as before, and no remedy seemed to help.
- A machine that moves 40% of its bytes still costs 4 to 5 s, and at 20% its writes time out. Its own writers' bytes must cross its network to leave it.
