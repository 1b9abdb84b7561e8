# A write that has missed a link or a rename is sent again

## The problem

The index keys records by path. A write that missed a link was repaired by copying bytes from the fullest name, and one that missed a rename was not repaired: it stayed in a late file.
Rotating a log from another mount broke its writer at one sound site, and each fix for hard links brought a new corner.

## The options

An executable model had four sessions make random calls on four names, at three sites that received them in any causal order. It had no directories, faults or freeing. The figures are histories that failed, of 3,000.

| Option | Result |
| --- | --- |
| Ids for all files | Not modelled. A plain append cannot find an id, and each look-up would ask two shards. |
| A pointer at the first link or rename | A plain append that replaces the pointer loses data in 525, and one that shows after the file breaks causal order in 292. So a read must merge up to four shards. Two sites' renames become a hard link, and 18 lose data by that. |
| Refusals | A site cannot refuse what it has not seen. |
| A catch-up that replaces only the version that it saw | 12 lose data, when two sites do it at once. |
| Resending, with puts that hold only a layout | A link's names end in different orders in 91, and a second rename breaks causal order in 16. |
| **Resending, with puts that list their writes** | See below. |

| Calls | A simplified 0.13.0 | Resending |
| --- | --- | --- |
| Links and open files | 37 lose, 34 double, 5 reorder | 0 |
| The same with truncations and offsets | 2 lose, 14 double, 12 reorder | 0 |
| The same with plain appends | 82 lose, 382 part | 6 part, where a link replaced an unseen file |
| Links and renames | 14 lose, 161 late files | 0 |
| Renames and truncations | 414 late files | 0 |

## One walk first

Reads, pruning, void writes and late files each kept a floor, a mask and the rule for undone renames. They now share `walk.rs`. The traces of 150 seeds were the same before and after.
Whether a write is *void* is still decided twice, by the fold and by `ends.rs`, through one function: a void write must be noted when it arrives, without a fold.
The hope of deleting 500 lines was wrong. The walks were short, and what is long is each caller's own bookkeeping.

## Where the index keeps a resent write

These were weighed, and only the last was built.

- **A row under its first key.** Copies would merge for free. But a write older than the target's put must sort after that put, and no key lies between. And a rename's mask goes by session, so it would take an old write that it had never seen.
- **A longer key for all rows.** Segments, summaries, cursors and pruning all compare keys.
- **One row under the resend's key,** which only the fold takes apart. Pruning sees an append. The cost is that the records between the oldest first key and the resend are sorted in memory, and make one segment.

## What the model lacked

- **Freed bytes.** The first plan was to send covered bytes as zeros. That is wrong under a patch, which stands for the block below it only while the file still has that block. So a listed write gets the file's present bytes there.
- **Lost bytes.** A put and its list are lost together. Otherwise the departure would be undone while the put stood.
- **Old links.** A write by path used to part its name. A flag in the ties would have left old links that way for good, so new records carry a mark instead. It costs one byte for each plain append.
- **Followers** keep their place by key, and a put can now precede writes with lower keys. The fold gives it a key below theirs.
- **Busy names.** Sorting all from a resend's oldest write up to its own key made each catch-up overlap the last, so each folded all before it again. A test of five links beside a busy writer took 6 to 8 s instead of 1.1 s. A run now ends as soon as nothing later sorts into it.

`crates/index/src/tests/resent.rs` plays the model's game on real replicas, with pruning, summaries and followers.

## Who forwards

A node could watch the files that its own sessions write, as it does for truncations. That costs a look-up for each such file, and forgets them at a restart.
Instead the index lists the files that have late writes, and the cutter asks for that list. The simulation turns this off, since its oracle knows only the operations that sessions send.
