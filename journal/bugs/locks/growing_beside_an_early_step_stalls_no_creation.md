# Adding a node beside an early step stalled all creations

**Found by.** An independent test of early views.

**How it showed.** An early session's put waited for a backlog, and a node was added to its site. Other sessions' `create` of
unrelated names then timed out.

**Cause.** The new voter counted only helpers that already voted under the new panels, and all were still recovering. So it took
its memory for incomplete, and asked for a proof that waits for held-back logs.

**Fix.** Helpers say which panels they have left. If the whole ones meet every majority of those, the new voter counts them. A
site that grows so much at once that its new nodes are a majority of a panel, such as from three to six, still needs the proof:
they may have voted and restarted.

**Test.** The case of this name.
