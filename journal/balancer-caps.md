# A balancer that cannot run away

## The problem

On [498 machines](the-peak.md#0120), 0.12.0 fell behind from its second minute. Two runs of 0.13.0 on 102 did the same, and counters showed why:

1. Work left the starved machines. A sound one could take twice its share of copies, and writers went to the one of three that had the most copies.
2. The allowance of three moves for each node was spent after 61 to 86 s. Gentle levelling then stopped, and urgent moves went on.
3. An overloaded node looked swamped, lost everything, and took nothing for 30 s. Its work swamped the next. Up to 26 of a site's 34 nodes were emptied at once, and in another run 25 had lost their writers.

Runs of 60 s did not show it, nor did one of 170 s on 30 machines.

## The options

Trial builds ran on one set of 102 four-core machines, at 3,000 writes a second each for 170 s, in this order. Each row is one run, and most skipped the final check of names.

| Build | Acknowledgement p50, p99, ms | Visibility p99, s | A usual second's acknowledgement p99: early, late |
| --- | --- | --- | --- |
| 0.13.0 | 23, 3,965 | 20.7 | 94, 5,505 |
| The bare path | 6, 582 | | 328, 852 |
| Caps, no allowance, paced merges | 15, 86 | 0.74 | 78, 66 |
| 0.13.0 with counters | 17, 172 | 4.3 | 59, 197 |
| Caps and no allowance | 14, 70 | 0.66 | 70, 70 |
| Paced merges alone | 18, 162 | 2.9 | 57, 172 |
| 0.10.0 | 12, 73 | 1.5 | 61, 74 |
| **Caps alone** | 15, 92 | 0.93 | 74, 78 |
| No allowance alone | 15, 81 | 0.84 | 57, 115 |

- All replicas begin a large merge near second 61, so merges were the first suspect. They set off the first run, but pacing them did not prevent the decline.
- With no moves of copies at all, visibility p99 on 30 machines went from 1.0 to 8.7 s.
- The allowance stays for now. Each move adds a range to the directory for good, and without the allowance nothing would bound those.

## What was built

- A swamped node with the mean number of copies or more gives back only the extra, and at least two. It is judged again after 1.5 s. The suspect of a late lane is treated alike, but loses that lane at once.
- At most a fifth of a site is emptied at once, and a fifth avoided by writers. A node that only lags gives up its place to one that is swamped. A relapse adds 10 s, and no longer adds up.
- No node takes more than its share would be with a fifth emptied: seven copies, where the mean is five.
- Writers go to any sound node.
- A node takes one copy fewer for each step by which its disk is fuller than the median, and sheds one every 2 s while it has two too many. A step is a 32nd of the median's free space, and at least 128 MiB.

These were not timed one by one. The second is weaker than it looks: a node that has lost its writers seems sound at once, and frees its place while they are still away. So four slow disks among ten all lost their writers, in turn.

## In the simulation

`crates/sim/tests/sim/peak/cascade.rs` has three sites of 15. One site's disks are two thirds busy, and three of them are three times slower from the third second to the seventh.

| Each second's acknowledgement p99, ms | 2nd | 3rd | 5th | 7th | 9th | 11th | 14th | 21st |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| Without caps | 28 | 691 | 390 | 294 | 550 | 403 | 626 | 1,020 |
| With them | 29 | 609 | 148 | 31 | 31 | 31 | 29 | |

With disks only half busy, the old rules recovered too. In a second script some machines look idle and others busy. The fullest disk held 1.50 times the median, and now holds 1.06 times.
