# Machines that die at different times

## The problem

A write is on two machines, and any two could acknowledge at any time. So two silent machines always might hide one. Two of seven nodes were killed 40 s apart, and `rm -r`, a directory's `mv`,
`plait token` and `plait flush` failed until an operator removed one. At a site of hundreds that is a normal day. We had listed it as having no fix, with an argument that assumed what had to go.

[The notes](restarts-beside-a-dead-node.md) that excused a restart beside one dead node lay on the restarted node's own disk. A snapshot could bring an erased one back, and a flush then missed a write.

## Options

| | Gives up | |
| --- | --- | --- |
| 1. Acknowledge only under a lease from the majority | The minority of a split site stops writing. It rests on clocks. | Not built: 3 held. |
| 2. Notes on each pair, stored at a majority | Every node stores every pair. A return costs a call for each partner. | Not built. |
| **3. One step for each node, joined by the maximum** | A machine that was away before a split, or has rebooted in it, cannot write in the minority. | Built. |

Random ids for exclusions came first, and failed on paper: a delayed "suspend" can follow its own "release" at one node and not at another. Numbers that only rise make the order of arrival irrelevant.

## The rule

Each node has a step, which goes round *present*, *suspended*, *excluded* and *returning*. Every node stores a table of all steps, and every message has the whole table.

1. **Pairing.** A node counts or confirms a copy of an author's own lane only if its table has both nodes as present.
2. **Exclusion.** If one machine is silent, and all others are witnesses or excluded, the cutter suspends it. All those others, which must be a majority, store that. Then a read barrier asks them, and
   ignores the silent machine's answers. It voids confirmations from before. Once the site has published what it found, the machine is excluded.
3. **Return.** Only the node itself takes the other two steps. It becomes present when a majority has stored that it is returning.
4. **Use.** A read barrier does without an excluded node if nodes that meet every majority *uphold* that: they recall all that they have stored, and have no later step of it.

Two machines that are cut off together are never suspended, so they go on writing, and still stop a flush. No step depends on a clock.

## Why it holds

Say that a barrier does without D, which was excluded at step k, and that D and some R have acknowledged a write before the barrier began.

- **R took part in the exclusion, and paired before it answered.** Then R held the write, or had sealed it, and it was published before D was excluded. The barrier's cut has all that is published.
- **R paired afterwards.** Its table then had D as present at a later step. So a majority had stored D's return before the write. One of the upholding nodes is in that majority, and would not have upheld k.
- **R took no part, since it was excluded itself.** Then D had stored R's suspension, or the same argument applies with the two exchanged. So D paired only with a table from after R's return. The majority that stored
  that return shares a node with those that upheld R's exclusion when D was excluded. That node had stored D's suspension first, and tables travel whole. So D knew that it was suspended, and paired only after its own return.

A node of a returning one's majority may lose its disk, and ask the others before they have stored the step. So the return takes two calls in a row.

## Which disks count

All that assumes that nodes remember. An empty file in `/dev/shm` counts each save of the cut and the table, before it is reported. A disk with that count is *proven*. It costs one `futimens` for each save.
A rollback, a reboot and a new container each leave the disk unproven. Its node then pairs with nobody and upholds nothing, until one of these:

| It has heard | It may | Since |
| --- | --- | --- |
| Nodes that recall all, and meet every majority. Unproven disks count too, but for one. | pair and uphold | One of them has each suspension and each return that it has forgotten. |
| All nodes, or an operator | pair and uphold | |
| Any majority, each node of which has *renewed* its own step by 65,536 | pair | A node that it has forgotten to shun is in that majority, or the majority has one that knows. The renewal is a return, and voids the exclusion. |
| The same, and all those have rebooted | pair and uphold | A power cut must need no operator. This is trust, and no proof. |

The third row is what keeps writes going at three nodes, where the rebooted node and one other cannot tell which of them was the dead one. It first had no renewal. That fails at five nodes: an amnesiac and two excluded
nodes are a majority, two of them write, and the third later upholds an exclusion that it hears of only then.

The cut goes by the same count. Beside disks that are proven, one unproven disk counts for nothing. A rebooted node's topology counts as a copy's, unless its site is the only one.

## What is left

- A rollback of one node while all others of its site reboot, or of several at once, can still hide a write on a dead node. The site would get the same messages after a power cut.
- For the same reason, removed nodes that start from snapshots acknowledge plain writes if they were a majority of a cluster's only site, or all of their site's live nodes.
- `remove` goes by no exclusion, since it destroys. Freeing does not use exclusions yet.
- A wiped site cannot know of a write that no other site had heard of: all disks and all other processes are as they would be without it. If another site has heard of it, the wiped one waits, and its flushes fail.
  `wiped::a_wiped_sites_flush_fails_if_another_site_has_heard_of_what_it_lost` has both runs.

## Cost

Counted from the code, and not timed. A plain write costs two look-ups in a small map at each end, and a poll has four more bytes.

| Event | Cost |
| --- | --- |
| A machine falls silent | Two small syncs at each node, one call and one read barrier. Unsealed batches are sent once more. |
| It returns | It acknowledges after two round trips within the site and one sync. Two more small syncs at each node. |
| A reboot | It acknowledges after one round trip. Beside a dead node of three that takes 80 ms more and a renewal, and reads wait for `vouch`. |

## How it was checked

Seeds from 10,000,000,000 keep machines away, let pairs and majorities write apart, roll one node back to any earlier snapshot, and check every token of the site. At their end machines die in turn, with restarts
between, and each must leave tokens working. 1,000 of them passed.

`planted.toml` has five bugs in these rules, and the scripts catch each. At first nothing caught two of them, which let a node pair with an excluded one, or before it was admitted. The absent node
always heard of its exclusion in time, and held back by itself. So some runs now lose those messages, and the 59th and the 132nd seed then caught the two.
