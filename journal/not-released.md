# Work that is built, and not released

These commits are in the history, and their changes are not in the tree. To go on with a range, run `git rebase --onto main BASE TIP`.

| Base and tip | What it has | Why it is not released |
| --- | --- | --- |
| `c62d4b12` `83e0213c` | One walk over a path's records, resends, forwarding of late writes, conditions that replace only what they saw, one `OpenFile`, writers that follow renames, and hard links that catch up by union | It loses data that 0.13.0 kept: see below. The whole suite has never run on it. |
| `3e344150` `75e3f4ac` | `plait conflicts` lists a conflict as possible if a node cannot tell what the writer had seen | It marked 3,011 of 4,800 prompt overwrites, and its simulated test has not run. |
| `af14e839` `7f3a2633` | Stricter random runs for [exclusions](dead-machines.md). Without them, two of the five planted bugs of that rule are not caught. | The whole suite has not run on them. |

## Writes that follow names

The design's model had no loss, but it has no attributes, no pairs of files and no limit on a put's list of writes. An independent test of the real programs found these within ten minutes.

| What happened | State at the tip |
| --- | --- |
| A forwarded truncation or overwrite erased writes that came after it | Mended: such a write stays in its late file |
| A forwarded `chmod` undid a later one | Mended likewise |
| A delete and a creation, beside another site's later `If-Match`, left no object | Mended |
| Another site renamed a SQLite database's directory during a transaction. The journal's writes were forwarded and its removal was not, so the next open rolled back four commits. | **Open** |

The wrong guess was that a write is always better off in its file than in a late file. A late file destroys nothing, and a write that applies can.
`journal/following-names.md` and `journal/conditions.md` at that tip have the designs, and the steps that are left.
