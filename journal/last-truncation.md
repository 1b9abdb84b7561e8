# The last truncation of a file wins

## The problem
A mount emptied an open file in three ways. `O_TRUNC` was a rewrite, which always applied. An appender's `ftruncate(0)` applied too, but left the rewriter's later
writes behind a run of zeros. Any other descriptor's was void after a rewrite that it had not seen, so `truncate -s 0` at one site and `: >` at another left both outputs.
The mount then had to ask whether its truncation was void, and got that wrong twice. Five record kinds meant "empty this file", and five places judged a write's voidness.

## The options
| Design | Verdict |
| --- | --- |
| Make `ftruncate(0)` a rewrite | It fails descriptors in other mounts that take turns under a lock, and can land in a file that has replaced this one. |
| Later writes name the truncation | If a late put makes the truncation void, they land in that put's file. |
| Each write names its file and, apart from that, the last truncation that it saw | On paper. Whether a record voids a write would depend on those two alone, and two overlapping `ftruncate` writers would not mix, as they do on a local disk. But it takes a new form of every write, and the fold's state becomes a set of intervals. |
| **The truncation names the file like any write. If a rewrite came between, writes at offsets count only if they name what it named** | Chosen. One record, and one more key in the fold's state. |

Mounts now write two kinds: the rewrite and this one. Nodes refuse the three older amendments, and stored ones keep their meaning in the index's `compat` module.
`Incarnation::admits` in `model` is the one rule.

## What it made harder
Voidness is no longer a matter of two records, and a write that was void can count again once a truncation arrives.

- A replica notes a void write as records arrive, in any order. Writing a second note for each write that counts again would have added two rows for every later write to such a file, for good.
  So a note is made only if the stored records say so, and a query judges it again while those are there. A note from a race can outlast its records, and then lists a write that applied to a file which is since gone.
- A truncation that is itself void must void nothing. That can rest on a put below the rewrite, so a replica reads further down when it meets such a pair.
- A status file is truncated again and again. The remembered ends of a path keep one entry for such a run, or each truncation would read the whole history.
- A write that has only lost to a rewrite keeps its bytes when it is dismissed, until the file is emptied or ends.
- An answer that the mount asked for before its truncation could show the rewrite afterwards, and fail the winner. A truncation is queued in its path's turn.

## Tests
`the_writes_that_are_listed_as_void_are_those_that_the_fold_passes_over` holds the notes to the fold, in 400 random histories and orders of arrival. In a fifth of the simulation's seeds,
clients at all sites empty and fill one file. The oracle does not model that a truncation's second copy takes appends even if it turns out void.
The history checker needed no change: its files see no rewrites.
