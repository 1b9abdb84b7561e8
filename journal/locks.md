# Locks are votes of small panels, kept in memory

Two mounts at one site both got an exclusive `flock`, and both won `O_EXCL`. The answer had to hold through the loss of a node,
at a site of 333, without a clock, and cheaply enough for `tar` and `git`, which create every file exclusively.

## Who decides

| Option | Outcome |
| --- | --- |
| The cutter, or locks as records in cuts | A round for each create: 8 ms at a small site and 250 ms at 333 nodes. Not built. |
| A majority of the site | 666 messages for each question at 333 nodes. Not built. |
| One group for each container | All of a large workflow's creates would pass through five nodes. Not built. |
| Votes on disk | A sync for each create, and an old disk forgets them anyway. Not built. |
| A panel of up to five for each lock, in memory | Chosen. Every start counts as a loss of memory, so old and empty disks are no special case. |

Memory needed three further rules. Each has a scripted test that fails without it.

- **A vote can outlive its voter**, whose successor recovers from nodes that have not yet seen the question. So votes say how often
  their node has helped a recovery, and a poll starts again when that has changed.
- **A node that missed an expiry can revive the holder** through one that restarts. The first version took over whatever it was told.
  Now a node vouches only for holds that no majority can have ended unheard. Counting only witnesses was too strict: one
  restart then ended a lock that the third node had missed.
- **Nobody knows where a dead holder's last write lies.** A voter that ends a hold first finds a cut with all that the site has
  acknowledged. The same roundup serves `plait flush`, which asks all disks but one machine's, since each write is on two.

## Fencing

A record that has entered a lane shows at every site sooner or later, so the check has to come before that. It leaves a window: the
panel agrees, and then both the node and the holder fall silent for a lease before the batch is sealed. At first the panel only noted
the write's time, so that the next holder's writes sorted after it. In a scripted run the next holder found no file, and the file came later.

| Option | Verdict |
| --- | --- |
| The panel keeps a copy of each write, and the next holder makes it again | Five more copies of every byte that HDF5 or SQLite writes. Whoever repeats it can fall silent too, so it needs ballots. Not built. |
| A record that voids the write | Another site may show the write first, and the record has the same window. Not built. |
| The partner refuses a late batch | The author's own copy is sealed when it returns, and a refused batch ends its lane. Not built. |
| The panel waits for word of what it let through | Chosen. Either the session or its home node can give it. |

Waiting would let one dead machine keep a lock, since a session prefers the node on its own machine. So it moves away before it
writes under a lock. Votes are in memory, so a panel that restarts forgets what it let through, and needs a [proof](#proofs).

A create skips its check if it is stamped before a time that its claim named: the next creator's file replaces it. Its `close` first
waited for the release only if the claim was a second old, which trusted the mount's clock to run while it was stopped. It now always waits.

## Proofs

A voter's roundup does without a minority that is down, and without held-back logs. That lost a dead holder's synced write, and gave a name two creators.
Making it strict would have stopped every look-up in a mount, since those ask the same voters. So it stays, and a voter that may have lost track of a write
says so in its vote. The home node then runs a roundup by the [witness rule](witnesses.md) for that container, before it answers. The voter runs one too, and stops asking when that ends.

| A voter has lost track | Of | The roundup also waits for |
| --- | --- | --- |
| A hold on a file has expired, or its session gave up a write | That lock | Held-back logs, if the session was early |
| A released write is unpublished after ten minutes | That lock | Held-back logs |
| It has started, and too few of those that helped it had kept track | All locks | Held-back logs, and unsealed writes under a lock |

A voter takes over its helpers' knowledge, so one restart beside one dead node costs nothing at a site of five. Removals and renames ask for no proof.
Look-ups do not either, but after most of a panel has restarted they [need all machines but one](bugs/views/a_look_up_misses_no_closed_write_whose_two_disks_are_absent.md).

## Cost

Release builds, one site of three nodes with data in memory, one process, 1,500 files of 4 KiB. Each figure is microseconds for one file:
the median and range of five runs, in turn with 0.3.0. Other work kept the 32 cores at a load of 30 to 65, so only the ratios mean much.

| | 0.3.0 | With a check for each create | 0.3.0, second series | Without that check |
| --- | ---: | ---: | ---: | ---: |
| `open` with `O_EXCL` | 89 (75-96) | 519 (513-698) | 88 (65-187) | 539 (496-616) |
| The same, `write` and `close` | 1,044 (853-1,112) | 2,250 (2,095-2,870) | 982 (589-1,007) | 1,594 (1,391-1,832) |
| With `O_TRUNC`, which asks nobody | 962 (822-1,194) | 1,180 (927-1,267) | 724 (689-948) | 857 (701-1,167) |
| `tar x` | 1,199 (1,117-1,343) | 2,578 (2,174-2,893) | 1,294 (919-1,402) | 1,799 (1,477-2,020) |
| `mkdir` | 766 (639-809) | 1,992 (1,699-2,399) | 719 (538-841) | 1,349 (1,063-1,546) |
| `flock` and unlock | 4 (2-9) | 588 (470-769) | 2 (2-3) | 593 (341-945) |

What is left is one trip from the mount through its node to the panel. To save that too, a session would have to claim a whole new directory.

In the simulation, at 333 nodes with four dead, a claim took 2 ms, and 19 messages with its release. The first 20 took 250 ms and 119,000
messages, because each voter asks every node twice before its first vote. Voters started when they were first asked, until that
[lost locks in a rolling restart](bugs/locks/a_lock_outlasts_a_rolling_restart.md).
