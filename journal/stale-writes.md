# A write must not take effect long after its job has gone

## The problem
A write sorts by the time at which it was sent. A delete that turns up a minute later sorts below that minute's appends, and voids them though they are flushed.
Across a partition that is the price of writes that never wait. Within a site, and for a delete that nobody was told is saved, nothing makes up for it.
One cut-off or hung machine was enough.

## Options
Only the last was built.

| Design | Outcome |
| --- | --- |
| Stamp the write again when it is sealed | A session resends under the same key, so two copies would become two writes. |
| Clear each put and delete by a later batch, as renames are | It doubles the syncs of the commonest write, and that batch can be late too. |
| Restart the node in place, and let it [discard as after a crash](bugs/stale_writes/a_crashed_nodes_unacknowledged_delete_spares_what_was_flushed_since.md) | A restarted node is no witness. Beside a dead one that can need an operator. |
| Give a lane up whenever a batch is old and its writer has left | At a site whose disks are all slow, each impatient session would throw out the patient ones' writes, without end. |
| **Close each place where a write can wait** | Chosen. |

## The four places
| It waits | What ends it |
| --- | --- |
| In a client's socket | A challenge, after the node has stood still for 0.5 s, or if the connection was silent for 1 s and the write was made 1 s ago by the site's clock. An answer that spans a second standstill gets another challenge. |
| In an unsealed batch | The node gives the lane up for a new one, and truncates it where it was sealed. It needs nobody's word for that, since it knows what it has acknowledged. |
| On its way to a partner | A partner whose directory does not list the lane as authored asks the author before it stores the copy. It also asks after [a sync that ended late](bugs/stalls/a_hung_partners_copy_voided_flushed_appends.md). |
| In its node, for votes, causes or a count | After a standstill of 1 s, the node drops its connection. |

A node gives a lane up if it has stood still for 1 s with unsealed writes. It also does if a batch is 1 s old, one of its writers is gone, and the fault is
plainly its own: it hears no other machine, a majority does not hear it, or it waits only for its own disk. So it does if it waits for [its only partner](bugs/stale_writes/a_delete_beside_a_partners_stalled_disk_spares_what_was_flushed.md). A copy that a partner already has then shows at once, like a dead node's.

## What went wrong on the way
The partner first asked whether the author still *writes* the lane. A restarted node also seals its former lanes, and never answered for those, so acknowledged writes stayed hidden. It now asks whether the author still seals that far.

## Cost
Counted from the code, and not timed.

- Sessions with unacknowledged writes in that lane reconnect and resend. A lane that had sealed anything stays in cuts, as after a restart.
- A copy takes one more round trip while its lane is not listed as authored, as just after a start.

## What is left
A write can still be late by about a second, or by as long as its site takes to notice a silent node. By reading, one fault can still make it later: at a site of two nodes, the partner has synced a copy and its confirmation does not arrive, as when their link fails just then. So can these pairs of faults:

- The partner is cut off too, and takes the copy before it hears that the author was down.
- A link fails between a challenge and its answer, or while the node holds the connection off.
- The node crashes, and its partner had stopped within a second of it, or is silent when it starts and so are [the deputies](bugs/stalls/a_dead_partner_kept_an_unacknowledged_delete_alive.md).
- The partner hangs in a sync, and the author has restarted or is silent when it wakes.
