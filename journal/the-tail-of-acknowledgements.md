# The tail of acknowledgements: spare copies, and writers that leave

## The problem

On [498 machines](the-peak.md), acknowledgement p99 was 57 ms, against the bare path's 26. The stages count batches, so a stall that holds up a thousand writes counts once there.
We therefore logged each slow batch and sync, and each writer's waits by the second. All runs here had 30 four-core machines, at 3,000 writes a second each.

Two runs of one build differ by more than most changes gain. So the trials drew their settings anew **each second within one run**, from the clock. A regression on those
seconds gives each effect, with its standard error.

## Where the tail is

**Machines that their hosts starve.** Four of the 30 made most of the writes that took over 50 ms. Their partners were mostly sound. Their own syncs and their own network were slow.

| Cores stolen | Own sync p50, p90, ms | Copy p50, p90, ms | Writes over 25 ms, over 50 ms |
| --: | --- | --- | --- |
| 0.05 | 0.9, 1.6 | 4.4, 7.6 | 0.3%, 0.0% |
| 0.83 | 2.0, 5.3 | 5.3, 10.6 | 8.1%, 1.7% |
| 1.52 | 2.5, 13.1 | 5.9, 20.6 | 40%, 12% |
| 2.06 | 7.2, 22.4 | 12.6, 31.0 | 45%, 15% |

In the slow syncs of the last, 96 ms of each second went to `fdatasync`, 22 to the write, 14 to the report under the node's lock, and 9 to waking the thread.

**The way to the partner.** Between sound machines, a copy sometimes took 80 to 130 ms while both disks were prompt. For one pair that came every 10.2 s, which is the period of BBR's probe.
We infer that the test network's tunnels use BBR. A partner's own bad spells lasted 1 to 4 s.

The least that a write can take here is the generator's 1.1 ms, half a beat of 5 to 6 ms, and a seal of about 3 ms: 7 ms. The soundest machines have means of 6.6 to 8.

## What did not matter

Commit `3508c864` has these trials, and that of moving writers. One run of 130 s. Each row is against the default, and has 34 to 51 of those seconds.

| Change | p99 | Mean at the slowest five machines | Mean at the rest |
| --- | --- | --- | --- |
| A beat of 4 ms | +5 ± 12% | −11 ± 3% | −11 ± 1% |
| A beat of 9 ms | +9 ± 11% | +18 ± 2% | +22 ± 1% |
| Shipments every 40 ms | 0 ± 11% | +1 ± 2% | +1 ± 1% |
| Shipments every 15 ms | +21 ± 11% | +4 ± 2% | +1 ± 1% |
| 16 batches in flight, not spaced by their age | −4 ± 11% | −4 ± 2% | +2 ± 1% |
| No wait for the own sync, and any batches synced together. **Unsafe** | −18 ± 11% | −5 ± 2% | −1 ± 1% |

Our first guess was the wait for the own sync. The last row bounds what [that rule](one-seal.md) costs, and we found no safe way to sync batches together with less than a second sync.

## Spare copies

When the partner is late, the author sends all that is unsealed to a third machine. Its own disk and that one seal the batch, and the partner still gets it.

- The third machine stores a spare copy like any other, in order. So roundups, inquests, inventories and the rule for gaps needed no change.
- Its card leaves the copy out while the author is up, and the copy is published or very new. Otherwise each would change every node's directory.
- Every 2 s it gives up the published ones as it would a surplus copy: after two other machines have read and verified theirs.
- The own disk is always one of the two. It alone was late in few of the slow seals, and shipping and reads rely on it.

[The first trial](slow-partners.md) failed because most batches went to a third machine. Lateness now goes by the lane's own median, and copies that do not come first are rationed to one in 32.
Only the shared lane of a busy node sends them.

| One run of 65 s | p99 | At the sounder 25 machines: over 25 ms | Over 50 ms |
| --- | --- | --- | --- |
| No spare copies | +18 ± 9% | 0.76% | 0.19% |
| After twice the median | | 0.31% | 0.03% |
| **After 1.5 times the median** | −2 ± 9% | 0.24% | 0.03% |

A second run of 45 s gave 0.46, 0.27 and 0.40% over 25 ms, so the two thresholds cannot be ranked. The slowest five machines gained nothing clear.
At twice the median, 9% of batches got a spare copy, and 5.5% were sealed by one. A write cost the node 182 µs in two runs, against 179 in one without.

| Other options | Outcome |
| --- | --- |
| Change the partner at once | On paper. Each change leaves a range in the directory for good, and there would be thousands a day. |
| A ring file for spare copies | On paper. Everything that asks a disk what it holds would have to learn of it. |
| Other sites' second copies go to other machines than the own partner | That second run had this. It may help without spare copies, and showed no gain with them. |

A partner that is slow from the start is never late. The simulation showed that, when the author was taken for the slow one. So a slow lane now tries a spare copy for one batch in 64.

## Writers leave a node that lags

In one run, each machine's writers went to other nodes for 3 s in every 15.

| Cores stolen | Over 25 ms: at home | Away |
| --: | --: | --: |
| 0.03 | 7.0% | 1.3% |
| 0.10 | 0.2% | 2.0% |
| 0.20 | 0.2% | 1.7% |
| 0.57 | 7.1% | 1.8% |
| 0.91 | 13.8% | 2.8% |
| 1.86 | 34% | 19% |

At home a node also had the others' guests, which overstates the gain; the first row is probably that. Leaving cost most sound machines 2 to 3 ms.

Nodes now report their mean seal. The cutter shuns one that has been 3 ms over twice the site's median for half a second, and at most a quarter of the site for that.
Unlike [the rule by stolen time](the-peak.md#judging-a-machine-by-stolen-time-lost), this moves no copies, and so pauses no lane. With it, machines that lost 1.9 and 1.6 cores had 2.5 and 1.2% of their writes
over 50 ms, against 15 and 12% in the first table. Those are different machines.

## Together

One set of machines, in this order. The new build had the threshold of twice the median, and the separate second copies.

| Build | s | Acknowledgement p50, p99, ms | Stolen at the worst machine |
| --- | --: | --- | --: |
| bare | 12 | 4.7, 17.8 | 1.9 |
| new | 35 | 9.5, 36.1 | 1.9 |
| without either change | 30 | 8.9, 28.0 | 0.8 |
| new | 30 | 8.6, 25.7 | 1.1 |
| bare | 12 | 4.4, 20.5 | 1.7 |

**None was fresh, and whole runs show no clear gain.** What is left are the machines that lose 0.6 of a core or more. The bare path has no writer processes on those, and a beat of 3 ms.

## To try

- A sync that overwrites takes [two requests in place of three](wake-ups-and-the-disk.md#a-lone-write), and each is slow on a starved machine.
- Take other nodes' copies off a machine that lags, too.
- A node that restarts forgets which of its copies were spare, and keeps and lists them for good. So does one that becomes their lane's partner. Up to 55 separate ranges of a lane were held at once.
