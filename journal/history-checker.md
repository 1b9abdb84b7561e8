# The history checker: unique writes, vector clocks and rounds

## Problem

The checker must decide causal consistency, one order of writes and durability from client records alone,
for an hour of history, from machines whose clocks cannot be compared. Searching for a legal order, as
linearizability checkers do, is exponential, and linearizability is not what Plait promises.

## Choices

- **Every write is unique and names itself in its bytes.** What a read saw is then a fact, and needs no
  search. Each read gets a lower bound from vector clocks, and the order of concurrent writes is one
  cycle search in a graph.
- **Rounds of five seconds, each in its own directory.** The workload opens thousands of short sessions
  (4,622 in one 150 s run), so vector clocks over a whole run would grow without bound. A history limited
  to some of its files is still a valid history, so rounds cause no false alarms. They lose the causal
  chains that cross rounds.
- **Reads are logged in full, through one zstd stream.** Repeated reads of a log share most of their
  bytes, and records came to 20 to 40 bytes an event without an encoding of differences.
- **Tokens and cut strings travel outside the history**, in memory or through another container. Passing
  them through the checked container would make their writes visible by causality, and test nothing.

## What failed

- As a control, all three disks of a cut-off site were wiped, which loses acknowledged writes. The checker
  reported no loss, and was right: the emulated WAN holds bytes during a partition, and delivered them on
  healing although their senders were dead. With the WAN restarted too, it reported 147 violations of
  `durable`. The same effect would have hidden a flush that returned early, so a site is now cut off for
  good before it is destroyed.
- The first measure of gaps in visibility counted the first sight of any remote write. It showed 2.2 s at
  most in a run with a 4.5 s partition, because readers kept finding older writes. It now counts only
  writes newer than any seen before, and shows 4.5 s.
- With one node's clock two hours ahead, no `mtime` moved by that much, so the fault tested little. Half
  of the clock faults now hit a whole site.

## Races inside one session

The mount once read backward, or gave `ESTALE`, when a file was replaced while two programs opened it (fixed in
`13de4a0` and `13f75ce`). The checker missed both: a mount had one program, and a failed call was only counted.

Threads and programs are now writers of their own, which pass tokens in the record when one's action ends before
another's begins. That keeps each writer sequential, so the verifier needed one more kind of step and no search.
Errors that no fault explains break a rule.

With both fixes reverted, on one site and 30 s of contention:

| Replacements | Pause between them | Reads | Backward | `ESTALE` |
| --- | --- | ---: | ---: | ---: |
| up to 1 KiB | none | 40,390 | 7 | 6 |
| up to 1 KiB | up to 10 ms | 40,619 | 2 | 4 |
| up to 100 KiB | none | 22,063 | 2 | 1 |
| up to 500 KiB | none | 14,498 | 0 | 0 |

Large files were the first guess, since their answers are overtaken more easily, but the number of reads matters more.
On three sites, three programs contending for 0.7 s a round found nothing in 100 s. Five programs for 1.5 s found
4 backward reads and 8 `ESTALE`s in 150 s. The new rule also found that a file whose first write is refused then gave
`ESTALE` instead of `EDQUOT`.

## What is owed after a site is destroyed

Records alone cannot tell what had left the lost site, or what an early session's writes waited for. So a whole run's
unflushed writes there, and the last writes of every early session that died, were excused. The run now stops the
recorders once, until the sites say that they have caught up, and owes everything from before. Trading cut strings would
have needed no pause, but covers only what is published. The same pause makes the loss of all of a site's disks checkable.

## Two findings of the longer runs

With `--mounts`, seed 9103 failed twice on `intact`: an open file mixed two versions. After a clock has run ahead
the hybrid clock is purely logical, so two sessions' puts can share a time, and the time was all that the mount
compared. It now compares the whole order key, and the seed passes.

The first hour-long run stopped injecting faults after 37 minutes: each added node takes a number for good, and
the dev WAN has routes for eight spare ones a site. The nemesis now skips adding and removing nodes at a site that
has used them up.

## Progress while a fault lasts

Progress was required only after a fault had ended, so a cluster that stood still until a node or a link came back would
have passed. One option was a limit on the gaps in the records. But most faults last under 4 s, and a limit that short fails on
a busy machine. Instead a fault of 2 s or more now stays until a hand-off works, with the same 120 s as a recovery. In an hour
with 96 such faults the hand-off took 0.5 s (median) and 11 s (worst). The slow ones all had a node split from its own site.

As a control, `cut-link` was made to cut off the whole site, and all three sites broke the rule. A first control, the
simulation's planted bug `wait-for-every-replica`, passed three pauses of a node, so that bug is left to the simulation.

## Restores that may lose data

The run used to let the sites catch up before it restored or destroyed one, so nothing could be lost and no schedule reached a
loss. Without that, some writes do go, an operator has to declare them lost, and then a read may lack a cause.

| Option | Verdict |
| --- | --- |
| Excuse what the nodes list as missing | A product that drops a copy would excuse itself. |
| Restore without catching up, many times a run | Each loss weakens every later round that returns to its files, and can end a mount's session for good. |
| One such restore, at the end, with the endangered writes worked out from the fault | Chosen. Short runs give the repeats. |

A write is endangered if its session was open at the restore, at a site that got two old disks or with early views, and it was
not acknowledged before the backup. It is safe again if a session at an intact site saw it, or a flush put it at one. Reads may
lack an endangered write only after the first declaration, and final states only if it is not safe.

The dev WAN kept a dead node's bytes through a partition and delivered them at the heal, as no network does. Closing every cut
connection at a heal would have lost the late deliveries, which are a fault worth having. A close is not seen either while
data is queued before it. So the relay compares the sender's process at the heal with the one that opened the connection.

## Open files and locks

These rules need no replay. Each 512-byte cell names the file that its writer had opened, so one read shows a blend or a hole.
A lock's holder reads the last holder's name from a ledger and writes its own. A successful `fsync` says that it still had the
lock, so those holds have a true order even when a mount was stopped between a grant and its record. The contenders have mounts
of their own, since a lost lock fails all of its mount's writes.

## Runs with those rules

Release builds, on a machine at a load of 80 to 140. Eight more short runs with `--restore` lost nothing that they owed.

| Options | Nodes at | Writes | Violations |
| --- | --- | ---: | --- |
| `--seed 101 --seconds 240 --mounts --destroy` | `273c50c` | 110,582 | none |
| `--seed 102 --seconds 240 --gateways --destroy` | `273c50c` | 67,064 | two early expiries |
| `--seed 103 --seconds 120 --mounts --restore` | `273c50c` | 73,126 | none |
| `--seed 104 --seconds 400 --mounts --gateways --restore` | `273c50c` | 165,358 | an early expiry |
| `--seed 105 --seconds 400 --mounts --destroy`, with faults of nodes | `273c50c` | 161,306 | a read that ended in zeros; a mount that failed though all was saved |
| `--seed 201 --seconds 420 --mounts --destroy` | `1bf44a0` | 146,962 | a read that ended in zeros |
| `--seed 202 --seconds 420 --gateways --restore` | `1bf44a0` | 120,586 | an early expiry |
| `--seed 203 --seconds 360 --mounts --gateways --restore --destroy` | `1bf44a0` | 141,236 | an open file with its successor's metadata |

The others are faults of the mount, but the expiries were the rule's. Each came at a site that gave views from old disks, on a wrong
`vouch`. The other sites had freed space without its leases, and an explicit error is all that can be promised there. Before
these, at `00d0f4c`, the two sites left after a destruction confirmed no flush in two runs of two.

## Cost

On a shared 32-core machine with the data in memory, `--seconds 150 --rate 2000 --sessions 24` gave 851,000 events in 22 MiB,
which took 5.5 s and 44 CPU-seconds to verify. Thirty processes at `--rate 100` record about 9 MiB a minute.

## Runs of 0.3.0 and of 0.4.0's candidates

Every run ends with the destruction of a site under load. The reads are those that rule `intact` checked.

| Run | Commit | Faults injected | Writes | Reads | Sessions | Violations |
| --- | --- | --- | ---: | ---: | ---: | --- |
| A. 12 machines, 205 s | `7ad7ebb` (0.3.0) | 12 power cuts, and those below | 36,871 | 37,615 | 1,264 | 0 |
| B. 102 machines, about 430 s | `cf2db28` (0.3.0) | 8 power cuts of a site, and those below | 51,419 | 47,505 | 3,063 | 0 |
| C. `--seed 201 --seconds 240 --mounts` | `df63fca` | 42 | 124,380 | 597,003 | 2,619 | 0 |
| D. `--seed 203 --seconds 240 --mounts --gateways --restore` | `df63fca` | 46 | 149,581 | 771,520 | 3,208 | 0 |
| E. `--seed 204 --seconds 200 --mounts --restore` | `df63fca` | 42 | 149,759 | 987,918 | 2,763 | 0 |
| F. `--seed 207 --seconds 420` | `df63fca` | 74 | 123,012 | 120,206 | 4,297 | 0 |

The runs with a seed are of `plait check run --destroy`, and their faults include the operator's steps. They shared one 32-core
AMD EPYC virtual machine with other work, at a load average of up to about 60, with the data in memory. No longer run was made at
that commit. The simulation has its own results.

| Run | Hand-off during a fault: median, worst | Whole again: median, worst | Longest gap in acknowledgements | in reads | in new data |
| --- | --- | --- | ---: | ---: | ---: |
| A | | | 12 s | 12 s | 23 s |
| B | | | 11 s | 11 s | 72 s |
| C | 1.4 s, 2.2 s | 1.5 s, 1.9 s | 11 s | 11 s | 25 s |
| D | 0.2 s, 2.1 s | 1.5 s, 8.6 s | 7.5 s | 13 s | 26 s |
| E | 0.2 s, 1.7 s | 1.5 s, 1.8 s | 7.4 s | 17 s | 26 s |
| F | 0.2 s, 2.6 s | 1.5 s, 6.8 s | 12 s | 16 s | 21 s |

"Whole again" runs from the end of a fault until every site serves reads and has all its nodes, copies and index replicas.
The checker cannot measure less than about 1.5 s. A gap is the longest time in the run without an acknowledgement at a
site, a read there, or new data from another site. It includes the length of the fault itself.

Recovery slows as the history grows: in an hour's run of 0.3.0, a wiped site took up to 69 s.

**Separate machines (0.3.0).** One-core virtual machines ran the nodes, and three more the clients. Only these runs test the syncs,
since their power cuts dropped unsynced writes. Rule `local-writes` and the waits were not checked, because the records did not
say when the faults struck.

- The 12 had 1% packet loss on all WAN links, and a retention window of 3 s. Power was cut to a single node three times, and to
  a whole site nine times: once while it was cut off, at all three sites at once, and at both survivors at the end. The other
  faults were a partition of 20 s and an emptied disk. The third site was destroyed while its clients still wrote and flushed.
- The 102 had 0.1% loss and a window of 10 s. They went through a hand-off with faults, which
  has a partition of 60 s. Then two sites lost power in turn, then all three, then the third for good, and both survivors 5 s later.

## Faults

They come from a shuffled deck, a third of them during a WAN partition. `--faults` picks some.

| Fault | What happens |
| --- | --- |
| `kill-node`, `kill-cutter`, `kill-site`, `pause-node`, `slow-node`, `storm` | Nodes crash or stall, up to four at once in a storm |
| `empty-disk`, `old-disk`, `stale-disk`, `amnesia`, `flip-bits`, `tear-tails`, `full-disk` | A disk is lost, old, damaged or full |
| `restart-alone` | A site that is cut off restarts, waits and is vouched for |
| `stale-site`, `wipe-site` | All of a site's disks are old or empty. The sites catch up first, so nothing may be lost |
| `isolate-site`, `cut-link`, `one-way`, `thin-links`, `split-site` | Partitions between sites or inside one |
| `pause-writer`, `kill-writer`, `pause-holder` | A client stalls or dies, or a mount outstays its locks |
| `clock` | Clocks are hours wrong, and step back. It needs `libfaketime` |
| `add-node`, `remove-node`, `reshard`, `revoke`, `rotate`, `quota` | Operators' changes |

A fault of 2 s or more stays until a *hand-off* works: each site flushes a file, and all in its reach read it.
The next fault waits until no site is short of copies.

Two faults end a run, under load and with no catching up first:

- `--restore` gives old disks to one site, two, or any of their nodes, at times with a partition, wrong clocks or a wrong
  `vouch`. What stays missing is declared lost. Writes made after the backup at a site with two old disks, or by an
  early session, may go. Those that were flushed to, or seen at, an intact site may not.
- `--destroy` wipes one site for good. With `--restore` it is a restored one, before the WAN heals.
