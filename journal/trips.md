# Fewer round trips for each change of name

## The problem
A mount's create, close, rename and unlink each asked the site one thing after another. Most of those questions did not depend on the answer before.

*L* is a question to panels, *R* a read of the index, and *W* a seal. Steps that are joined by + go out together. The look-ups of the directories on the way are left out.

| Call | Before | After |
| --- | --- | --- |
| Create, write and close | L+R, W, L, W, L, L, L+R | L+R, W (two that overlap), L+R |
| Close after an append | W, L, L, L+R | W, L+R |
| Rename of a file | L, L+R, a check at the panels, W, W, L, L | L+R, that check, W, W, L |
| `unlink` | L, R, W, L, L | L+R, W, L |
| `mkdir` | L+R, W, L, L | L+R, W, L |

## Changes

- **A plain create claims its name.** It used to wait until its empty put was acknowledged and announced, so that a later creator's would sort above it. A claim does
  that too, and travels with the look. It is of a kind that waits for no absent node and fails no write if it is lost. A second creator that then finds the file gets
  `ESTALE`, on which the kernel opens it.
- **The claim lasts until the close,** for 2 ms at most. No rename can come between, so a small file's close only releases it.
- **A voter records, tests and looks in one step.** The closer needs a majority of voters that each had no claim when they took in its position. Any later grant
  has one of those, so the renamer's own look went. Announcing and then testing apart would not do for that: the two majorities can differ.
- **The home node does not check shares that are under 0.1 s old.** It goes by its own clock, from when it put them to the panel. So a rename's check has two polls at any depth.
- **Reads go beside claims.** One counts if its cut covers what the grant names, and is repeated otherwise.
- **A release waits for no other caller's writes,** and neither does a rename for those that were queued after it began. In a mount with 16 writers each of these was one more seal.
- **A voter keeps those who move a directory apart from those who share it.** A sharer's vote had scanned every session that had worked below the directory in the last 5 s.

## What they gained

Release builds without LTO on an idle 32-core virtual machine, with the data in memory. Each cell has three runs, made in turn with the other column's. Single calls are
medians of 150 in ms, two directories down. The changes were not timed apart. `c092d33f` still left out the rename's check, and had neither read leases nor awaited writes.

| | 0.9.0 | `c092d33f` |
| --- | --- | --- |
| Create, write 4 KiB and close | 5.5, 5.9, 6.2 | 4.4, 4.1, 4.7 |
| Open, append and close | 4.9, 5.2, 5.5 | 4.1, 3.9, 4.7 |
| Rename | 6.7, 7.4, 7.0 | 6.2, 6.4, 6.8 |
| `unlink` | 4.4, 5.2, 4.1 | 3.6, 3.8, 3.9 |
| `mkdir` | 3.8, 5.3, 3.6 | 3.7, 3.6, 3.8 |
| Commits a second, 16 processes in one mount | 479, 469, 469 | 528, 542, 500 |
| The same by 16 mounts in one directory | 510, 546, 486 | 549, 574, 556 |
| `--workflow`, 900 writers and 9,000 a second for 5 s: median | 86, 67, 95 | 21, 19, 19 |
| Its p99 | 500, 216, 586 | 57, 53, 49 |

I had expected far more for the mount. Its look-ups of the path were now most of its trips, and overlapping writes waited for the node's beat. My first version was
slower than 0.9.0 in a growing directory: the look at each `close` counted towards listing it.

With read leases and awaited writes too, I had only a development build against 0.9.0's release build, on a machine at a load of 90 to 105, and one run of each:

| | 0.9.0 | `3e4f411b` | SeaweedFS |
| --- | ---: | ---: | ---: |
| Create; append; rename; `unlink`; `mkdir`, ms | 6.6; 5.0; 7.5; 4.5; 2.8 | 3.1; 1.4; 2.5; 2.1; 1.4 | |
| Commits a second, 16 processes | 301 | 437 | |
| The same by 16 mounts in one directory | 195 | 211 | |
| 160 files: untar; `cp -a`; `rsync`; `git add`; `rm -r`, s | 1.04; 1.39; 2.64; 5.19; 0.83 | 0.95; 1.14; 2.36; 4.69; 0.80 | 0.73; 1.06; 1.73; 3.42; 0.16 |

Four mounts committed 30% less in one directory than in one each. There every look-up asks its panel, and each mount's watch makes two calls for every cut.

## The hand-off with `--workflow`

On 15 four-core machines at 1,500 a second each, `c092d33f` with one seal was far from fresh: the median was 83 ms and p99 6.7 s, against 54 ms and 3.8 s for 0.8.0. A write took
823 µs of a node's time and 263 of its writer's, against 234 and 96 for a plain one. On average it was sent 330 ms late.

An append goes to its writer's newest file. So it must follow that file's rename, which needs the put's acknowledgement and then a read. All later writes of the log wait
behind it. With 180 writers the busiest makes over 200 such appends a second, which leaves under 5 ms for each. They used to wait for the rename's end too, and now follow it once it is queued.

To break that chain, a rename would have to name its put by its number in the session, and the home node fill in the blocks. It could then share the put's batch, and would borrow nothing.
Its trap is a failover between the two. [It has since been built](pipelined-commits.md).

## Not done

| Idea | Why not |
| --- | --- |
| Send the empty put with the data | It must be stamped before `open` returns, or it replaces a put that the program makes next. The data must be stamped after what the program reads in between. |
| No check at all for a rename whose claim is that young | Built in `501730dc`. A node that was cut off just after the grant stored the rename alone, and sealed it 12 s later, after another mount had renamed the file. |
| One worker thread in the mount, in place of six | It commits 15% more, with 2.5 ms of processor time for each in place of 4.2. Its cost to streams was not measured. |
| A rename in one seal | Both disks must know that both bars allowed it, or an acknowledged rename can be dropped after a restore. |
| Keep shares of directories after a call | No trip is saved, and a mount that stops just then holds up renames above for a lease. |
