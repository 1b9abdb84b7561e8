# Witnesses, and the proof before a command destroys

## A node that has started is no witness

An acknowledged write is on two machines, so "all machines but one" seemed enough to find it. That holds only if they kept their
disks, and a node cannot tell a power cut from a restore. `Site::hiding` now has the one rule: a silent machine may hide a write
unless every node on every other machine is a witness. Roundups, the status and `remove` use it.

A process starts in doubt. The cutter's node runs a roundup once enough nodes could answer. When the cut has all that it found, that ends the doubts
which the directory listed before it began, [whoever answered](bugs/stalls/a_restarted_node_of_two_leaves_doubt.md). A later doubt waits for the next roundup, since a write may have been
acknowledged after its other holder had answered. No author [counts a copy](bugs/store/a_lost_partners_confirmation_does_not_count.md) that was confirmed before its answer. A node is in doubt again when an unpublished batch of its disk turns out to be damaged, or when a node that
was no witness is removed. The first process of an added node needs no roundup, or a dead machine could never be replaced.
It [greets its site](bugs/copies/an_added_node_that_lost_its_first_disk_is_no_witness.md) to prove that it is the first.

**Cost.** If a machine falls silent while another node is down, `plait flush`, `plait token` and a mount's renames of directories fail until that
machine returns or is removed, or an operator vouches. Sessions' own flushes and tokens do not.
One that was silent before the restart [costs nothing](restarts-beside-a-dead-node.md).

## A batch says how far its lane was sealed

A gap with later batches was taken for lost data if two machines had them. That missed a write with one copy left, and took a power
cut's torn page for a loss. A batch now ends with the offset to which its lane was sealed when it was made. If that is beyond the
gap's start, the gap was acknowledged. It costs 2 to 6 bytes a batch. Batches of 0.4.0 go by the old rule.

Batches that are under way together cannot say that of each other. They say that [both disks synced them in order](one-seal.md), or else a write in one of them [waits](bugs/store/a_gap_among_a_lanes_last_batches_raises_an_alarm.md)
for a later batch, which is empty if no other comes. A record that borrows [waits in the same way](bugs/stalls/paused_node_leaves_no_stuck_record.md).

## Inventories

`remove`, `retire` and `declare-lost` went by a status, which has what a cutter last heard, and took it before their question. They now
ask each node what its disk holds, afterwards. Any node can ask any site, so this works through gateways. A node that does not answer in 3 s is named in the refusal.

`retire` checks twice, and in between closes the site with a version of the topology. Its nodes then seal nothing and confirm no copy and no
flush, so nothing new comes to rest on it. A refusal or a signal opens it with the next version. A pause of 60 s in the nodes' memory came first, and lost writes to a
restart and to a stopped command. A site that nobody can reach is retired unchecked, since that is how a lost site goes.

## Topologies

A node took any topology with a higher version. It now takes none that drops a site, a node's entry, a removal or a loss, from a peer or
from its own file. A new node has only its file, so it may add nodes and sites, but not move, remove, retire or give up anything.
A running node cannot be moved at all: to a topology, that looks the same as its number being used again.

`plait grow` still does not ask the cluster. It must work before any node runs, and the nodes' refusal is needed in any case.
