# Late records: check the bytes, and never guess a disk's age

## The problem
A rename names blocks that were stored before it. The [barrier](floor.md) makes freeing safe while disks only go forward. A backup
breaks it in two ways: it brings back a rename that no promise counted, or it forgets the promise and takes a new one.

0.3.0 tried to recognise such disks, by a roll call, an inquest and a site's certainty, and gave up their suspect batches. Scripts on
real processes showed what a wrong guess cost:

- An acknowledged, published rename was lost with no site lost.
- A flushed one was lost in the two ways that the manual admitted.
- After a restart with one node dead, a folder's rename copied its bytes, filled all three sites and stopped every write.

Each fix had added a case. So the aim was a design in which no step destroys a record, whatever is believed about any disk.

## Options
| design | outcome |
| --- | --- |
| More evidence for the inquest | Not tried again. A restore of every disk that knows is indistinguishable from a power cut. |
| Stamp each batch with its author's bar, or have lanes sworn in by a survey | On paper. It tells which records are late, which is needed, but a stamp says nothing of whether the bytes are still there. The stamp survives as the chunk's claim. |
| A "keep these blocks" exchange for each late rename | On paper. The promise to keep lives in a process, so it needs renewing after each restart, repair and change of cutter: a second protocol beside the sweep. |
| Trust a stored `intact` cut that travels with each thinned run | On paper. A cut for each run is large, and the receiver's index may name more than the sender's did. A received run is simply in doubt until its holder sweeps. |
| **Index the record, hold its log back, and let the ordinary sweep keep or fetch its bytes** | Chosen. |

The sweep already asks the index what is named. Making it work both ways gives keeping and fetching with one mechanism, and holding a
log back is what cuts already do for a missing cause. Five rules remain:

1. A process frees only by a survey that it took part in.
2. A borrowing record is acknowledged only if the partner's bar allows it too.
3. A survey leaves out a silent machine only if no other has restarted since the last complete one, or else [spares](what-stops-freeing.md) all older data.
4. A record whose claim does not allow the floor waits for its bytes.
5. A flush counts a thinned copy only after a sweep by a later revision of the present cutter.

Rules 2 and 3 exist only so that one silent machine need not stop freeing. The silent one may go on acknowledging with a partner, and
each record that it has acknowledged is on a surveyed disk unless that disk was replaced.

## The model
`crates/spec` (stateright) has one file with one block, and lets any subset of a site's disks go back. It was written before the code.

| nodes' sites | faults | states |
| --- | --- | --- |
| 0, 0, 0 | 1 | 2.40 million |
| 0, 1, 2 | 1 | 1.28 million |
| 0, 1, 1 | 1 | 129,000 |
| 0, 1 | 2 | 290,000 |

It finds the three losses of 0.3.0's design, and a counterexample for each of the five rules when that is left out. The first version
allowed two faults in every layout, and was stopped at 41 GB. So three nodes with two faults are covered only by the simulation.

## What went wrong on the way
- **The horizon as an agreed value.** A late record lies beyond any agreed horizon, so no sweep would have kept its bytes. Each site now
  revises for itself, with its own cut as the horizon.
- **A sweep put every changed region in doubt.** Under load some region always was, and flushes never ended.
- **A sweep waited for one slow replica**, and so did the flushes behind it.
- **Hollow copies were judged from the directory**, which trails the cut. A session could read a record whose bytes only the other site
  had, write, and have that site confirm. The cutter now says so with the cut.
- **A record whose bytes are nowhere was held back even if a restored site had published it.** The sites then differed for good, and
  the floor stood still, with nothing for an operator to declare. It is now taken once every site has sought the bytes in vain.
- **"Smaller than what it replaces" was missed.** Outside tests the change added 2,106 lines and removed 1,515. The roll, inquest, recall and
  carrier went, but fetching bytes back (store, wire and sweeper) and the silent machine are new work that the old code did not do.

## What it costs
A new cutter cannot know what earlier ones let in, so its first flush over thinned copies waits for a sweep. A silent machine together
with another's restart keeps the data from before that, since rule 3 puts safety first. A late snapshot whose bytes are partly gone pins the rest.
A crowded lane that is taken by adoption shows no needs, so its late records show unchecked, as at the site that published them; flushes
still wait for the check.

## Bytes that only a silent site may have
Four of 110,000 seeds had flushes fail for good. A holder lacked named bytes and could not ask one site, so its copy stayed in doubt. In two,
another holder had already asked everywhere, and its word is now taken. In the others a site was destroyed before anyone had, and flushes
fail until it is retired. That is right if the cut shows those bytes, since the site could be alive with the only copy.

I guessed that a superseded record above the floor named them. Three later seeds of 120,000 (71407, 89304 and 95418 at `281536a`) showed another
cause, which needs no fault of a disk. The index counted every block of a file as named once a rename of it lay above the floor, in case the
rename carried off an overwrite and left the write under it. So renaming a partly overwritten file named its freed blocks again. Now a block
counts only if one rename takes an overwrite and not the block's own record, which no rename that has seen the floor does.

A probe in the oracle then looked for lacking bytes that no shown record needs, and found some for 3 s or more in 12 of about 3,600 seeds, all
after disks or sites had been lost. Ten were superseded, and two named only by a log that was held back. For one way to get the first kind, a site
whose copies were thinned by a floor that it never heard of, the site now takes its bar for the floor while another site is silent. That permits no freeing.

The second kind then failed a seed (39880 at `9536ccd`). One way out was to have the cutter hold such a log out of the horizon, as for an abandoned
change. That needs a signal that the search was in vain, another to try again, and a stored revision that a later cutter could free by. Instead, while a
holder lacks bytes and late records wait, replicas make a second pass without those records. Only flushes go by its list, nothing is stored, and
the search goes on.

That pass is now made [at the present cut](hollow-copies.md), which also leaves out what has been deleted since. Bytes that the cut shows still hold up
flushes: the writer may have read them from the silent site, and cuts do not keep whose past they are in.

## Acknowledged writes behind a loss
Three of the same 120,000 seeds had an acknowledged write that never showed, though it was on disk.

- **Behind a gap (35060).** A batch rotted on one disk and its other was emptied, before any cut had passed it. Every gap past the cut was taken for
  one that a crash leaves, so the status said "caught up". Listing every gap would call an operator after one power loss, because a partner can miss a
  message and take the next. So a gap is listed if a keeper has sealed what follows, or two machines have it. One copy behind a gap, whose
  author has restarted, still looks like a crash, and no word in the batch could prove that it was never acknowledged. So it cannot be freed either, as
  four seeds of the room check showed. Its gap is listed apart, with a warning, and the operator can declare it lost.
- **Behind a commit whose staged data was freed (G+4020, G+11487).** A destroyed site's commit waited in a keeper's paced backlog, and a survey counts only
  disks. A backlog that nobody can send again now goes to disk at once.
- **Nothing could release such a log.** Taking the record whenever its log goes on would let an unacknowledged rename destroy its target, since sessions
  pipeline. Voiding one chunk would be a new kind of loss in the index. But a lost range that leaves out a batch's last byte already means
  "these bytes, and no records". So the status lists the bytes, and the operator chooses.

A fourth (59793) was the oracle's mistake: it took bytes that a full site had never stored for freed ones.

Later rounds added two lessons. The status said "caught up" beside a log that lacks bytes, since nothing could be done about it. But a restored site can
have acknowledged that log (31840 at `ed13168`), so it no longer does. And a snapshot whose making and deletion were both held back was freed, and then kept again
when the first showed (3820 at `69e0e43`). It now stays gone. The price is that a revoked user's deletion, which never shows, can expire a snapshot at a site
that was holding back its making just then.
