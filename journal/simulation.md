# The simulation: an oracle that trusts nothing the protocol declares

## Problem

The protocol was written as state machines so that it could be simulated, and had barely run. A checker
that compares cuts with the dependencies in chunks would pass a session that forgets one. So what a session
saw, and what a file holds, had to come from somewhere else.

## Choices

- **The real client runs too**, on a single-threaded executor, through its port. Driving the session's
  state machine directly would have been simpler, but renames, staged writes, watch and follow live above it.
- **Seen means evident.** The oracle folds the callers' own data, and a read makes its session depend on
  the operations that a reader could tell from the answer. The link sends all queued requests before it
  takes the next reply, so what a session has seen when an operation first leaves is that operation's past.
- **Faults come in small mixes, and ambush writes.** Each run draws a half, a quarter or an eighth of the
  kinds. With faults at random moments, 1,000 seeds passed that had never cut a large rename short. With
  half of the faults striking in the middle of a write, and slower disks, 3 of 2,000 did, and found a bug.
- **Progress has tight limits.** The first limit was 90 s, and would have hidden a stall of 10 s that showed
  as the worst recovery time. It is now 20 s after healing, and 5 s for a hand-off under a lasting fault.
- **Bugs are planted by substitution in a copy**, so the product has no test switches.

## What it found

| bug | found by |
| --- | --- |
| A restarted author never sealed the tail that only it held. | over 3% of the first 1,500 seeds |
| After a spell without room, a keeper waited three times that spell for its partner. | the worst recovery time of 2,000 seeds |
| An abandoned large rename kept every site from being caught up, for good. | 3 of 2,000 seeds |
| Declaring a range lost did not release logs that waited for a large rename whose end was in it. | 1 of 8,000 seeds |
| A process forked after its parent's session had ended lost some dependencies. | one seed in over 7,000 |
| A slow cutter deposed its successor each time it woke, and flushes starved. | one seed in over 7,000 |
| A keeper whose only partner lay behind a crawling stream held up all its lanes. | 2 of 30,000 seeds |
| An unacknowledged batch behind a gap was listed as missing data, for good. | reading, then a script |
| "Caught up" while another site held acknowledged writes that it could not publish. | reading, then a script |
| On a thin link a keeper took each source for dead, and 12 MiB at 256 KiB/s was not flushed in 60 s. | reading, then a script |
| A keeper that could not reach the author kept going back to it. | reading, then a script |

Only the fork broke one of the five promises. The others were stalls and wrong status.

For the thin link, longer timeouts were the obvious cure, but they would also have delayed the relay through
a third site after a one-way fault. Instead the answer to a probe travels on the control channel, past the
queued data. The price is that a stream that crawls while its node answers probes is kept for up to 30 s.

At 1,000 nodes the heads of relay groups were neighbours, so some also held shards and handled 2,607
messages a second with 32 shards a site. Groups now interleave, and the worst node handles 2,441 with 55.

## What failed

- The first run of the planted bugs caught 27 of 29. One miss was the simulation's own: a session's second
  thread ran in a task whose panic nobody collected, so the watch and follow checkers could not fail a
  random run. The other was a scripted trap that passed for the wrong reason: its read failed for lack of
  the bytes, before the stale view could show.
- Early failures that were outside the promises shaped the fault model: a second site destroyed before the
  first one's data had spread, and both disks that held the last cut wiped in turn.

## The first run of 100,000 seeds

Four seeds failed, none of them among the first 30,000.

| Seed | Cause | Outcome |
| --- | --- | --- |
| 76311 | A second flush of one position shared the first one's entry at the other site, and was confirmed from the last report of a node whose disk had gone in between. | Each flush has its own id. |
| 87030 | A session learned of other nodes only when it connected, and outlived all of them in a rolling replacement. | A home node tells its sessions of nodes that join. |
| 38826 | After one rename was declared lost, the model expected a put to come back that a second rename had also taken. | The model was wrong. A separate review found the first correction too broad, and confirmed the second with three planted bugs. |
| 47632 | A read failed at a site that was cut off after both its copies of the batch had rotted. No system could have answered. | The rule was wrong. A first excuse also covered calls that could have been answered; the one for stranded reads does not. |

## The second

| Seed | Cause | Chosen | Rejected |
| --- | --- | --- | --- |
| 77292 | At its first start a site heard another, got none of its data, and served no reads. | A site with no past gives up after 3 s without data. | The same for a wiped site, which would show less than it once had. A fixed wait, which would cut short a new site that is catching up. |
| 98310 | A rename followed from its source only through a record that was declared lost. It showed, and no status listed its bytes. | The home node makes a record depend on the bytes that it names in other lanes. | Listing what a read has failed to fetch: the operator would learn of the loss only from that read. |

## One older disk

The oracle used to waive freshness for a whole site after one older disk. The product never needed that much: a node that
starts does not count, and the cutter waits 3 s for all nodes before it takes such a node's word. What remains cannot be
mended. With three nodes, let A and B store a cut, B die, and A go back to before it. C then sees exactly what it would if
both had crashed before that cut and A had restarted, and there it must go on. The excuse is now that case alone.

## Seeds with an emphasis

One seed in 97,000 failed "same bytes" for a file of a large rename, and did not replay. With one call in eight a large
rename and most runs losing a site, two of 3,000 seeds failed in the same way. About 90,000 such skewed seeds then found the
rest of this table, none of which a further 100,000 plain seeds had shown. So seeds from 1,000,000,000 on are skewed, and the lower ones keep their traces.

| Failure | Cause | Outcome |
| --- | --- | --- |
| same bytes | Only the first batch of a rename was declared lost. The product showed none of it, and the oracle looked only at the last batch. | The oracle follows each record, and "atomic" lost its excuse for such sites. A file's two edits now share a batch. |
| freed | A keeper sealed a destroyed site's snapshot from memory, after the floor had passed its files. | A product bug: see [the floor](floor.md#batches-in-a-keepers-memory). |
| progress | A restored site had learned a horizon from a site that was then destroyed. No status listed the gap. | The status lists the horizon as it does the bar. |
| progress | A new site's bar had a whole rename, the site only its start, and the end was declared lost. It held that log back for good, served no reads and said "caught up". | It shows what is left. Adopting the bar as a cut was rejected, since a bar need not be closed. |
| watch | `Watch::reached` named the last cut while the events were already part of the way to the next. | It names none there. |
| available | Sessions that had outlived their site's disks read while it was cut off again. | A documented limit. The excuse ends with the session's first view. |
| same bytes | A short cut had two terms, and the oracle took it for the cut of the older. | The oracle was wrong. |
| progress | A gap was listed 10 s after its lane's last growth, when the operator had finished. A declared loss bared freed bytes. | The operator keeps looking, and the last read leaves out those files. |

With that many large renames a link of 8 Mbit/s does not drain within 20 s, so those seeds have no cap.

## Stalls and excuses in later runs

| Seeds | Cause | Outcome |
| --- | --- | --- |
| 42903, 47367, 24980 | A restored site's node disowned a batch while it was writing it, and held it again after the sync. Reading that code showed that such a batch could also escape judgement, and a script made another site show a rename of freed data. | The ledger keeps it disowned, and the inquest waits for the write. |
| 90556, 30896 | With the link between two cutters down, one heard the other through a third node, and so kept sending straight to it. | A digest says whether its sender hears the receiver. Mending digests alone would have stopped revocations, which went round only while a site seemed unreachable. |
| 400313, with an emphasis | A keeper that was also the cutter took the only other machine for down, and so never counted as stalled. | It does if a fit node shares its machine. |
| 9613 and eight more | A site that was restored whole and cut off welcomed a revoked client. Nothing tells it from one that lost power in a partition. | A stated limit, with scripts for what it must still do. |
| 35746, 56215 | A lasting fault struck between an emptied node's first stored cut and its publication. | The simulation waits for that too. |
| 75425 | A restored site listed an unsealed rename of its backup as missing, as the limits say. | The simulated operator declares just such batches lost. |

## Seeds that did not replay

Some seeds gave another trace on other machines. The client put the host's name in its greeting, and the simulated link
charged for its length. We had looked at cores, threads and the C library, and never at that. A session over a port now takes
nothing from its machine, the link asserts it, and one clippy list bars clocks, randomness and the environment from `sim`,
`protocol` and `model`. The order of hash tables still differs between processor families.

## An oracle that asks the product nothing

Release 0.3.0 passed 100,000 seeds and lost renames in three ways on real processes. Every fault had first asked the product's
state whether it could be borne (`can_spare`, `on_trial`, `disowned`), so a product that dropped a copy was spared the test.
The sections above on older disks and stated limits describe excuses that are now gone.

| Option | Verdict |
| --- | --- |
| Keep the guards, but look only at physical bytes | Still skips the faults that follow a wrong free, and never rolls back a disk with a last copy. |
| A budget of faults that cannot lose data | Cannot say when repair has ended without asking the product. |
| **No guards, and account for each loss** | Chosen. The oracle mirrors the disks. An injected fault releases the confirmations that it undoes, and a node's own write or free must undo none. |

Failures of calls are judged the same way. The old rule excused any call that began within 5 s of any local fault. Now a fault
of one machine excuses nothing, and others excuse only calls that fail within 5 s of their end. Faults are dense, so
84% of calls would still be allowed to time out. Fewer faults in each run would make that rule bite more often.

**Eras.** Independent short faults never lined up a restore, a partition, a floor that moves and a second restart. A fifth of
the seeds now redraw the whole situation every few seconds. With the product of `1d05f57`, the simulation of `57965f7`, only
those seeds, and the rules that 0.3.0 never claimed switched off, these gave up a batch of which a copy was left:

| Loss | Seeds of the first 60,000 | For example |
| --- | --- | --- |
| An acknowledged rename, with no site lost, because of the roll | 11 | 3485, 4541, 16671 |
| The same because of the bar | 8 | 2874, 33990 |
| A flushed rename whose writer's site was destroyed, because of the roll | 11 | 5082, 6978, 40988 |
| The same because of the bar | 0 | 73836, 82124, 86904 |

The kinds were told apart by logging why `inquest.rs` disowned each batch. On main those numbers mean other runs.

What it found in the new design:

| Failure | Cause |
| --- | --- |
| A wrong stat after a loss was declared | A replica had pruned the records that the lost ones superseded. It is now rebuilt. |
| A gap was never listed | A keeper's open range counted as a copy. |
| A restored site waited for good | Its goal had a log that waited for the site to have caught up. |
| Flushes stalled | Sweeps waited for one slow replica, or kept a busy region in doubt. |
| A limited session could not write after a restart with an earlier clock | Nodes forgot their ceiling. Sessions now carry it, signed. Ending the session was rejected, since clocks must refuse no write. |
| Writes under a quota failed at a waiting site | Each waited for a count that needs a view. |
| A file was created exclusively twice | A renewal told voters of a release without the holder's writes. |
| A write hung for 6 s at a dead node | One slow write had stretched the session's patience without limit. |
| A site token never came | It waited for a batch that a full author could not seal. |

Two limits stay, because nothing could do better. A write that is queued behind a rename that may have been stored waits with
it. And a batch beyond a gap in its own site's lane looks the same whether or not it was acknowledged.

For a while the check that renames copy nothing was switched off by mistake, to see past the old product's failures. Clippy
found that. The runs in the docs had it on. And one seed that failed with no bug planted once "caught" every bug that the
earlier seeds had missed, so `plant.py` now discounts such seeds.

## Seeds of 0.7.0

| Seeds | Cause | Outcome |
| --- | --- | --- |
| 600130, 601031 | Two renames of one file had the same stamp, and so the same late file. The oracle put the append that they missed in it twice. | The oracle was wrong. |
| 2000032, 2004744, 2005504 | A late file [keeps its bytes](bugs/operator/bytes_of_a_late_file_whose_rename_is_lost_are_freed.md) when its rename is lost. | Open. The oracle counts its records as lost. |
| 600792 | A rename was flushed, its site destroyed, and both others restored to before the batch that cleared it. | [Open](bugs/operator/a_lost_sites_acknowledged_rename_shows_without_the_batch_that_cleared_it.md): no disk was left that knew it was published. |
| 2006012 | A search for bytes waited 23 s for answers to lost questions. | [Fixed](bugs/stalls/a_late_answer_makes_no_search_wait_for_a_dead_holder.md). |
| 2006911 | A forked session's write waited for a chunk of its parent that a restore had taken. | The oracle was wrong: it handed down only the chunks with records. |
| 2009197 | With clocks set back, a write sorted before others that were declared lost. | The oracle was wrong: no view has those. |
| 2010547 | A site token waited for the cause of an early write, which was on two machines but not acknowledged. | The oracle was wrong: the site cannot know that. |
| 2010812 | Bytes were stored for a batch that a scrub had just discarded, and never freed. | [Fixed](bugs/store/a_refill_of_a_batch_that_has_rotted_since_takes_no_room.md). |
| 2012726 | A lost append lay beyond a truncation. The status listed it and flushes waited, but the oracle saw no loss, so its operator never looked. | The simulation's mistake, not yet mended. |
| 2013420 | A write waited for causes that a restore had taken, and timed out 0.2 s after they came back. | The same: the excuse ends with no time to adapt. |

## Runs up to 0.12.0

Each row is the same first 100,000 seeds, after the fixes for the row before. The first four had 12,000 to 20,000 others too.

| Commit | Failures | |
| --- | ---: | --- |
| `39c60ec` | 34 | |
| `9536ccd` | 49 | with new checks of space and leases |
| `69e0e43` | 22 | |
| `ed13168` | 15 | |
| `c91b45e` | 4 | |
| `a5d98f9` | 2 | |
| `7b0e71c`, `4cdba0c`, `6364b73` | 0 | |

The last fixes left most traces as they were, so that zero says little about other seeds. Of 50,000 that had no part in them, two failed at
`7b0e71c`. One was the oracle's error. In the other a name was created twice: a lock's new voters were not told what its holders had written.
Both are mended, and **new seeds should be expected to fail about as often**.

Many failures were the oracle's, and docs/internals/testing.md lists what it now lets pass. Faults are so dense that 74% of calls may time out. No rule of the history checker holds close-to-open.

At `6ba0434`, 4 of 4,000 new seeds from 1,000,000,000 failed, and none of 3,000 lower ones. At `d43f68d`, about one in 1,500 did. The bugs that were fixed between have their files
in [bugs](bugs). These are left:

| Seed | What fails |
| --- | --- |
| 1000031030 at `6ba0434` | A read times out at a site with room, of a file that [a full site has relayed](bugs/stalls/a_site_with_room_reads_what_a_full_one_has_relayed.md). |
| 303107 at `d43f68d` | After restores, flushes fail while one node is paused. Not traced. |
| 303392 at `d43f68d` | A read of a session's own writes times out at a full site. Not traced. |
| 1000702376 at `1ecec54` | A read times out after flipped bits and faults of links. Not traced. |
| 1000501534 at `89d1606` | With one stream between two sites 8 s slow, one site's flushes take 6 s or time out. Not traced. |
| 2012726, 2013420 at `e1157bb` | [Mistakes of the simulation](simulation.md#seeds-of-070). |

At `9f4043a`, 20 of the 50,000 new seeds from 5,000,000 failed. In 11 the oracle counted a batch that its node had discarded, which is mended. These are left:

| Seed | What fails |
| --- | --- |
| 5012265, 5019032, 5020874, 5025368 | A call times out. In the two that are partly traced, the site waits, with replaced disks. |
| 5015888 | Copies stay short after a site is destroyed, probably since the run calls no operator. |

At `a720105d`, none of 300 seeds from 1,000,000,000 failed, and one of 900 from 6,000,000:

| Seed | What fails |
| --- | --- |
| 6000584 | A read times out on a destroyed site's bytes, of which the reader's site has no copy, while the third site is cut off. Its disks are small. Partly traced. |

At `05307d3e`, 13 of 5,000 seeds from 7,000,000 failed. Four causes were traced, and are mended. These have failed since:

| Seed | What fails |
| --- | --- |
| 76 at `a00f0076` | Full sites hold back a late rename, so the floor cannot pass and the check of room fails. Partly traced. |
| 110 at `a00f0076` | An early session is ended. Not traced. |
| 723, 1186 at `da1323f7`; 389 at `764812ef` | A hand-off times out. Not traced. |
| 187, just before `6d108245` | Reads time out after `declare-lost` while a node is down. Partly traced. |
| 8100368 at `4f951f29` | A read times out. Not traced. |

At `4f8f68ca`, 7 of 3,000 seeds from 11,000,000 failed. Three were wrong answers, and have had fixes. Shortly before `8eaa0ef9`, 3 of 1,000 from 12,000,000 did. These are left, beside one above:

| Seed | What fails |
| --- | --- |
| 11000293 | The only older site is destroyed while an added one fills, which then shows nothing. Partly traced. |
| 11000636 | An index replica asks again and again for a lane whose only holder at the site cannot be heard. Partly traced. |
| 11002136, 11002912 | The check of room fails. Not traced. |
| 12000505 | A hand-off times out while a node is unheard, after a retirement. Not traced. |

These ranges were new when they ran:

| Commit | Seeds | Failures |
| --- | --- | ---: |
| 0.11.0 with the version raised | 3,000 from 13,000,000 | 6 |
| `5501449f` | 10,000 from 14,000,000 | 17 |
| `5501449f` | 5,000 from 1,000,900,000 | 21 |
| `075c9193` | 15,000 from 15,000,000 | 27 |

At `db370d48`, 86 of 50,000 new seeds from 16,000,000 failed too, two of them in a check of flushes after disks were replaced. In 16036665 a flushed write was declared lost, and in 16039943 no other site had a flush.

Of the 29 that may have been lost data or wrong answers and still failed at `79f33035`, 16 were errors of the oracle or the simulated operator. None lost a flushed write that a file still needed.
About 35 time-outs, ended sessions and unfreed bytes were never traced, such as 13000115, 13000670 and 15012296.

## Seeds of 0.12.0

At `79f33035`, 44 of 20,000 seeds failed, so a real loss could not be seen among them. Tracing was slow, since about 30 of a trace's 100,000 lines decide a verdict. Shrinking a run would not help:
a fault that is left out changes every later draw. So a replay now tells its story, and ends with a table of the operations. Each fix moves the traces, so the oracle's changes were tried on that commit's product.

| Of the 44 | Cause |
| ---: | --- |
| 14 | A hand-off times out. They pass with two fixes: of [a stopped lane](bugs/stalls/a_lane_goes_on_after_a_reset_on_a_healed_link.md), and of [a snapshot at the last site](bugs/views/the_last_site_shows_a_snapshot_while_a_node_is_down.md). Eleven have the second's pattern, and the other three were not traced. |
| 13 | The oracle, or the simulated operator. Most went by what had ever been stored, and not by what the disks have now. |
| 5 | False conflicts. |
| 4 | [New stamps below the floor](bugs/views/new_writes_sort_above_the_floor.md). |
| 4 | One each: [a read lease](bugs/views/a_cache_is_never_behind_a_recall_after_a_restore.md), [an old digest](bugs/operator/an_old_digest_makes_no_site_caught_up.md), [a freed void write](bugs/copies/a_write_that_two_rewrites_made_void_is_kept.md), and [a write under a quota](bugs/stalls/a_waiting_site_acknowledges_a_write_under_a_quota.md). |
| 1 | A void write is not listed after a declared loss. The list probably took a rename for undone that the fold did not. |
| 3 | [Open](open-findings.md#the-simulation). |

Five of the new excuses were at first wider than their facts, and a review narrowed them. One of those narrower checks then failed sound runs, since it took a resent operation for a dropped one.
