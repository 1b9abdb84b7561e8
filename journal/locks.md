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
panel agrees, and then both the node and the holder fall silent for a lease before the batch is sealed. Closing it would take a copy of each
write at the panel, or records that void others in the index. Instead the panel notes the write's time, the next holder's writes sort
after it, and `fsync` asks again, so it is never reported as saved.

The same ordering lets a create skip its check, if it is stamped before a time that its claim named.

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
messages, because each voter asks every node twice before its first vote. Voters therefore start when they are first asked, and not with their node.
