# Caps on the balancer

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

- A swamped node with the mean number of copies or more gives back only the extra, and at least two. It is judged again after 1.5 s. The suspect of a late lane loses all its copies at once, within the next limit.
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

### One seed was not enough

That table has one seed. Other changes then moved the trace, and the script failed, as did the older one of two starved neighbours. Seeds 0 to 6 gave:

| Build | The site recovers from three slow disks | Two starved neighbours are within their limits | Their worst delay with seed 0, s |
| --- | --: | --: | --: |
| Without caps | 0 of 7 | 6 of 7 | 2.5 |
| Caps that trim a late lane's suspect first (`5926abff`) | 4 of 7 | 4 of 7 | 3.1 |
| **Caps that empty it at once** | Not with seed 0; the others were not run | 7 of 7 | 2.5 |

So **the caps make the cascade rarer at best, and do not end it.** Its script now tries up to twelve seeds, and is a known issue. We first suspected the exclusion of dead machines, but no node was suspended in any of those runs.
The last row has not run on separate machines.

## On separate machines

One set of 102 four-core machines ran these in order, each once, with every name checked and nothing wrong. *First* is the code of `ecbf663b`, and *final* that of `5926abff`, each before a rebase over other parts' fixes. Sound machines lost under a quarter of a core.

| Build | Each, /s | s | Acknowledgement p50, p99, ms | p99 of sound machines, of calm seconds | p99 in the first minute, the last | Visibility p99, worst, s | Its first minute, its last | Fullest disks | Cores stolen |
| --- | --: | --: | --- | --- | --- | --- | --- | --- | --: |
| First | 3,000 | 170 | 10, 47 | 31, 25 | 43, 45 | 0.52, 1.7 | 0.51, 0.52 | 1.30, 1.24, 1.29 | 0.37 |
| 0.13.0 | 3,000 | 170 | 11, 53 | | | 0.55, 2.8 | | 1.25, 1.38, 1.35 | 0.42 |
| The bare path | 3,000 | 170 | 5, 51 | 15, 14 | 33, 61 | | | | 0.43 |
| 0.13.0 | 4,400 | 100 | 15, 109 | | | 2.3, 5.3 | | 1.50, 1.36, 1.60 | 0.32 |
| First | 4,400 | 100 | 16, 113 | 86, 70 | 78, 156 | 2.7, 5.8 | 1.1, 3.7 | 1.22, 1.29, 1.22 | 0.43 |
| **Final** | 3,000 | 170 | 12, 61 | 35, 33 | 74, 57 | 0.65, 4.7 | 1.02, 0.59 | 1.27, 1.21, 1.12 | 0.47 |

- **0.13.0 did not decline on these machines.** So these runs show that the caps cost little, and not that they cure. The evidence for that is the trial and the simulation.
- We raised the load to provoke the cascade, and it did not come. Both builds missed the limit of visibility alike, and the run with caps got worse in its second half. Only the disks gained.
- The first build's step was a 64th of the disk's size. These file systems show 252 GB and have 24 free, so no copy ever moved for space. The final build moved 55 to 90 for space at each site.
- **On [498 machines](where-the-time-goes.md) the final build missed:** 311 ms, 6.1 s, and disks at 1.54. The last minute was over three times as slow as the first. The hosts took more, and the bare path had 7.2 s.

Moves of late lanes have no cap but each lane's own back-off, since visibility waits for them. In the worst minute on 498 machines they were most of all moves. They are the first suspect if work still runs away.
