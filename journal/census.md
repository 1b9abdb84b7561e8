# Sweeps keep a census instead of reading every record

## The problem
Each sweep read all of a replica's records, even if nothing had died. With 200 million files on a small site that is gigabytes
each time. Two things stood in the way of doing less: a put does not say whether it replaces anything, and nothing leads from a
stretch of a lane to the records that name it.

## The options
Only the last was built.

| Design | Why not |
| --- | --- |
| Make passes rarer while little dies | One deleted folder in a large replica would wait for hours. |
| Count references to each block | One repeated verdict frees live data. |
| Rows from block to record in the table | They would be merged again and again, and change the stored format. |
| Probe the filters for each put as it is applied | 1 to 3 µs on top of an insert's 1.5, on the way to visibility. |
| **Cache the pass's result, and update it from the runs written since** | Chosen. |

The census is never trusted across a restart, so it needs no syncs and no format. Whenever it is in doubt a pass replaces it, and
on a full disk the pass answers without it. An entry stands for one piece of one record and goes only by a verdict on that piece.
So a death that is missed wastes space, and loses nothing.

## What was measured
A sweep after 1,000 deletes takes 78 ms of CPU at 10 million files, against 11 s for a pass (docs/internals/index.md).

Where everything dies young in a small replica, the census loses. Its look-ups follow the deaths, whereas passes were held to
4% of a core by their rests. A put and a delete took 291 · 294 · 300 µs of server CPU with passes, and 320 · 310 · 331 with the
census. We took that for the sake of large replicas.

## What failed
- **The first version spent 21% of the servers' CPU on that load.** It made a pass and pruned in nearly every sweep, and rewrote
  its lists of suspects each time. A busy replica now prunes later, and suspects wait in batches.
- **A delete that arrived before the record under it was never looked at again,** since it had been alone when it came. A property
  test that compares each survey with a new pass found it. Judging a path now awaits its records above the floor.
