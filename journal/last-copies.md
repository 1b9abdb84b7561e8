# Commands that destroy ask about data outside the zones too

**Problem.** `remove`, `retire` and `declare-lost` proved their step for each zone of a site. Two kinds of data lie outside those: the old copies of a zone that the
site has left, and files that it took into the default zone before it knew of a placement. Both exist at one site only. Six cases lost an acknowledged file with no `--force`
in the last command, and four more could not list or read it.

## Old copies

| Option | Verdict |
| --- | --- |
| Refuse every command while a site has any | It ends the losses, but a dead node could not be removed, and new machines would still make them unreadable. |
| **Run them as a zone of one site, on every node** | Chosen. Majorities, repair, drains and the proofs work unchanged. `retire` still refuses, since no other site can take them. |

A site that left with proof is different: its nodes delete their copies, and only one that was down or restored keeps any. Starting the zone everywhere would spread data that
was meant to go. So there a node joins only when a neighbour greets it that has caught up in that zone, which takes a majority. A copy on one machine stays there.
`plait lost` passes over it, since one machine acknowledges nothing. That is wrong if all the other keepers have since got new disks and the last one has restarted.

Letting `declare-lost` go on, and hiding later losses from old copies, was rejected on paper. The topology does not say which losses came after a departure, and indexes count into that list.

## Misplaced files

Other sites hold their batches emptied, with valid checksums, and a repair may fetch those. Marking them would change the batch format, for files that an operator is told to move anyway.
So no count of copies is trusted while there are any. A running node is not dispensable. A dead one is, if every such file reads to its end.

That rested on an index which the same repair could empty, and did nothing for replaced disks. The guess about the format was wrong too: the padding marks them already.
So their own site now takes them only when none of its nodes may have them whole.

## Asking

The status finds both kinds through sessions, which do not pass gateways, and an inventory does not reach a small site. So there is one new question, which travels as the policy does.
Each node names its old copies, and one reads which placed containers its default zone has rows of. If the answer names anything, the command must reach that site itself.
No answer about the index is a refusal. No answer from any node means that the site is down, as before.
