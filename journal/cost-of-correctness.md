# What the fixes cost

## 0.5.0

`39526aa` (0.4.0) and `6f9dade` ran in turn, three times each, on an idle 32-core machine, each time on a new `plait dev up` cluster. A cell has
the median of the three runs and their range.

| | 0.4.0 | 0.5.0 |
| --- | ---: | ---: |
| Python `put` of 4 KiB, ms | 0.75 (0.74 to 0.89) | 0.78 (0.73 to 0.90) |
| Python `rename`, ms | 1.09 (0.86 to 1.13) | 3.08 (3.05 to 3.15) |
| Open, append and close in a mount, ms | 2.52 (2.48 to 2.67) | 3.87 (3.72 to 3.92) |
| Rename in a mount, ms | 3.92 (3.75 to 5.13) | 6.47 (6.01 to 6.49) |
| Hand-off: acknowledged, median, ms | 8.2 (8.2 to 9.9) | 8.6 (8.3 to 8.7) |
| Hand-off: visible elsewhere, p99, ms | 272 (270 to 279) | 272 (270 to 274) |
| Hand-off: writes for a second of the nodes' CPU | 3,670 (2,631 to 3,779) | 3,462 (3,448 to 3,657) |

The first four rows are the median of 500 calls, one at a time. The hand-off is
`plait bench handoff --writers 6000 --rate 18000 --size 4k --seconds 10`, and both kept that rate. Ten seconds are too few to count as fresh.

Puts and the hand-off are within the old range. Renames and closes now [go through the panel](close-to-open.md), and a rename waits for one more sync.
No run separates those two costs.

## 0.6.0

`c0e956d` (0.5.0) and `9c13530` ran in the same way. Each row is in ms, and the median of 500 calls. The hand-off was not run.

| | 0.5.0 | 0.6.0 |
| --- | ---: | ---: |
| Python `put` of 4 KiB | 0.68 (0.64 to 0.89) | 0.65 (0.54 to 0.68) |
| Python `rename` | 3.31 (3.18 to 3.48) | 2.99 (1.98 to 3.06) |
| Open, append and close in a mount | 4.20 (4.15 to 5.10) | 3.99 (3.63 to 4.07) |
| Rename in a mount | 5.83 (5.82 to 7.10) | 6.18 (6.12 to 6.28) |
| `mkdir` in a mount | 2.58 (2.57 to 2.79) | 2.75 (2.66 to 2.76) |
| `flock` and unlock in a mount | 0.85 (0.84 to 0.89) | 1.19 (1.15 to 1.20) |
| `unlink` in a mount | 3.09 (2.87 to 3.31) | 3.59 (3.48 to 3.75) |

A lock [asks two panels](bugs/locks/a_lock_follows_a_rename.md), and a change of a name takes one more round trip. The other rows are within
or below the old range.

## 0.7.0

`6ba0434` (0.6.0) and `55912c0` ran in the same way. No median is over 3% above the old one.

| | 0.6.0 | 0.7.0 |
| --- | ---: | ---: |
| Python `put` of 4 KiB | 0.76 (0.70 to 0.79) | 0.71 (0.65 to 0.80) |
| Python `rename` | 3.06 (2.99 to 3.08) | 3.04 (2.86 to 3.17) |
| Open, write and close through fsspec | 16.01 (15.98 to 16.01) | 16.02 (15.99 to 16.05) |
| Open, append and close in a mount | 4.21 (3.78 to 4.59) | 4.18 (4.10 to 4.19) |
| Rename in a mount | 6.16 (6.15 to 6.83) | 6.08 (5.89 to 6.24) |
| `flock` and unlock in a mount | 1.22 (1.13 to 1.33) | 1.25 (1.15 to 1.27) |
| `unlink` in a mount | 3.33 (3.21 to 3.42) | 3.21 (3.07 to 3.55) |

## From 0.4.0 to 0.8.0

`39526aa` and `ff7eee6` ran in the same way. The machine's host was busy during the first five rows, so their ranges are wide.

| | 0.4.0 | 0.8.0 |
| --- | ---: | ---: |
| Python `put` of 4 KiB | 1.61 (0.93 to 1.69) | 1.05 (0.79 to 1.91) |
| Python `rename` | 2.50 (1.56 to 2.61) | 4.32 (3.85 to 5.11) |
| Create, write 1,000 bytes and close in a mount | 4.52 (3.02 to 5.07) | 8.07 (7.10 to 9.54) |
| Open, append and close in a mount | 3.85 (3.33 to 4.16) | 5.83 (5.34 to 6.36) |
| Rename in a mount | 4.16 (4.07 to 6.10) | 9.94 (8.69 to 13.33) |
| Hand-off: acknowledged, median | 9.0 (8.7 to 9.2) | 8.8 (8.6 to 8.8) |
| Hand-off: visible elsewhere, p99 | 270 (270 to 274) | 270 (266 to 272) |
| Hand-off: the nodes' CPU, in seconds | 57.4 (54.5 to 62.7) | 54.1 (53.1 to 54.4) |

The hand-off costs no more, and both kept its rate. Two loads in mounts have slowed far more since 0.7.0. These are two runs each, on a busy machine:

| | 0.7.0 | `cdbe4aa` |
| --- | ---: | ---: |
| 5,000 small writes [under a lock](bugs/locks/a_lock_holders_synced_rewrite_is_kept.md), after `O_TRUNC`, in seconds | 0.25 to 0.32 | 2.9 to 3.7 |
| Saves in 6 s, by eight mounts that [rename to one name](bugs/locks/an_exclusive_create_spares_a_file_that_was_just_renamed_there.md) | 1,112 to 1,262 | 354 to 433 |

## 0.9.0

`67baeba5` (0.8.0) and `c8bf2e90` ran in turn, three times each, as release builds on a 32-core virtual machine. A cell has all three runs in their order,
in ms unless the row says otherwise.

| | 0.8.0 | `c8bf2e90` |
| --- | ---: | ---: |
| Hand-off: acknowledged, median | 3.3, 3.9, 3.5 | 3.0, 3.5, 5.1 |
| Hand-off: acknowledged, p99 | 10.0, 11.5, 26.5 | 6.1, 9.3, 12.8 |
| Hand-off: visible elsewhere, p99 | 116, 196, 138 | 115, 114, 126 |
| Hand-off: the nodes' CPU, in seconds | 176, 182, 173 | 168, 176, 188 |
| Hand-off: wrong results | 0, 0, 0 | 0, 0, 0 |
| Workflow: acknowledged, median | 37.6, 22.8, 43.0 | 15.6, 18.8, 13.6 |
| Workflow: acknowledged, p99 | 154, 82, 618 | 46, 40, 46 |
| Workflow: visible elsewhere, p99 | 479, 410, 451 | 315, 305, 451 |
| Workflow: the nodes' CPU, in seconds | 113, 114, 107 | 127, 130, 126 |
| Workflow: wrong results | 0, 0, 0 | 238, 335, 279 |
| Python `rename` | 3.62, 3.32, 3.46 | 3.20, 3.52, 3.49 |
| Open and close a session in Python | 8.03, 7.95, 8.13 | 7.88, 8.07, 7.94 |
| Open, write 4 KiB and close through fsspec | 15.97, 16.09, 15.94 | 16.01, 15.97, 16.04 |
| Mount, depth 1: create, write 4 KiB and close | 6.42, 5.40, 7.08 | 5.54, 5.67, 5.68 |
| Mount, depth 1: the same with `O_EXCL` | 5.57, 6.77, 6.63 | 5.19, 4.98, 5.36 |
| Mount, depth 1: rename | 7.67, 9.48, 8.63 | 5.63, 6.21, 6.32 |
| Mount, depth 1: `unlink` | 3.90, 4.05, 5.63 | 3.42, 3.65, 3.64 |
| Mount, depth 1: `mkdir` | 3.62, 3.89, 4.69 | 3.18, 3.68, 3.62 |
| Mount, depth 1: `flock` and unlock | 1.16, 1.22, 1.43 | 1.13, 1.15, 1.27 |
| Mount, depth 4: create, write 4 KiB and close | 6.12, 6.90, 8.23 | 6.76, 6.49, 7.13 |
| Mount, depth 4: the same with `O_EXCL` | 6.34, 7.57, 8.75 | 6.20, 6.58, 6.89 |
| Mount, depth 4: rename | 10.02, 11.58, 15.66 | 9.07, 8.86, 9.49 |
| Mount, depth 4: `unlink` | 5.39, 6.20, 7.47 | 5.67, 5.78, 5.98 |
| Mount, depth 4: `mkdir` | 8.34, 10.69, 6.65 | 4.99, 5.43, 5.39 |
| Mount, depth 4: `flock` and unlock | 1.14, 1.45, 1.39 | 1.16, 1.21, 1.30 |
| Commits a second, by 16 processes that write and rename in one mount | 174, 146, 129 | 561, 574, 533 |
| Seconds for which the processors waited for their host, summed | 61, 31, 100 | 2, 9, 23 |

The hand-off is `plait bench handoff` with its defaults: 192 writers and 5,000 writes a second for 30 s. That is a lighter load than in the tables above.
The workflow adds `--workflow --seconds 10`. Neither had an error. The other rows ran on a new `plait dev up` cluster, and are medians of 200 calls, one at a time
(50 for sessions and 100 for fsspec). Depth is the number of directories above the file. The commits ran for 4 s, in a directory for each process.
A write of 128 MiB through fsspec was planned, but the script failed before it, when it found no `fusermount3` to unmount with.

**The workflow found lost appends at `c8bf2e90`.** Its writers start `Session::mv` and append to the target without waiting for the rename. In 0.8.0, `mv` kept the session's later
writes to its two paths behind it from its first poll. At `c8bf2e90` it first waits for its claim, so an append can overtake it, and the rename then replaces
that file. This cause comes from reading the code. A debug build showed a file that was too short at all three sites, and 0.8.0 did not, with

    plait bench handoff --dev DIR --workflow --writers 6 --rate 300 --seconds 3 --readers 2

That is [fixed](bugs/renames/an_append_stays_behind_its_sessions_rename.md), and the workflow has not been timed since.
So the workflow's shorter waits are no gain: those appends did not wait for their renames. Its nodes used 12% more CPU, and that is the only median of a time that is above
the old range.

The host was busier during every run of 0.8.0, which favours the new code and could hide a small cost. Commits by 16 processes are 3.8 times as fast, far more than the runs
differ among themselves. A mount's rename, `O_EXCL`, `unlink` and `flock` at depth 1, and its rename and `mkdir` at depth 4 are below the old range, as are the hand-off's
two p99s, but the host may explain some or all of that. The hand-off was fresh in all three new runs. The third run of 0.8.0, on the busiest host, was not.

## 0.13.0

Release builds ran in turn on an otherwise idle machine with 32 cores, with their data in memory.

| | `79f33035` | `149a178b` |
| --- | ---: | ---: |
| Hand-off: acknowledged, median, ms | 1.92, 1.99, 1.98 | 2.01, 1.98, 2.00 |
| Hand-off: acknowledged, p99, ms | 7.9, 7.4, 4.5 | 4.6, 3.7, 3.8 |
| Hand-off: visible elsewhere, p99, ms | 117, 117, 123 | 112, 112, 113 |
| Hand-off: the nodes' CPU, s | 156, 160, 158 | 163, 154, 157 |
| Workflow: acknowledged, median, ms | 4.8, 5.7, 5.6 | 5.2, 5.3, 5.8 |
| Workflow: acknowledged, p99, ms | 14, 45, 46 | 668, 395, 385 |
| Workflow: visible elsewhere, p99, ms | 297, 319, 305 | 303, 303, 303 |
| Mount: `untar`, s | 5.07, 5.61, 5.38 | 6.43, 6.97, 6.01 |
| Mount: `cp`, s | 8.04, 7.21, 8.53 | 10.06, 9.21, 9.48 |
| Mount: `rm`, s | 2.92, 3.04, 3.13 | 3.13, 3.00, 3.19 |
| Mount: `committers`, s | 1.50, 1.41, 1.56 | 1.39, 1.47, 1.53 |
| Mount: `stream_out`, s | 0.82, 0.83, 0.93 | 0.84, 0.80, 0.87 |
| Mount: `stream_in`, s | 0.42, 0.37, 0.68 | 0.54, 0.41, 0.49 |
| S3: puts of 4 KiB a second, one client | 301, 270, 268 | 267, 268, 270 |
| S3: the same, 192 clients | 11,835, 10,286, 10,414 | 9,539, 9,914, 9,476 |
| S3: gets of them | 78,098, 78,998, 72,332 | 69,512, 69,855, 65,570 |
| S3: eight puts of 64 MiB at once, MB/s | 1,571, 1,740, 1,559 | 1,313, 1,041, 1,792 |

The commands were `plait bench handoff`, the same with `--workflow --seconds 10`, `bench/mount.py --files 2000 --mib 512` and `plait bench s3 --seconds 4`. No hand-off had an error or a wrong result.

The same ran again at `76a0e008`, with a hand-off of 20 s. Its second run lacked processors, which waited 629 s for their host against at most 82 s in the others. Later fixes have not been timed.

| | `79f33035` | `76a0e008` |
| --- | ---: | ---: |
| Hand-off: acknowledged, median, ms | 1.9, 1.9, 1.9 | 1.9, 2.3, 2.0 |
| Hand-off: acknowledged, p99, ms | 3.3, 3.4, 3.6 | 3.5, 26.5, 3.6 |
| Hand-off: visible elsewhere, p99, ms | 111, 165, 112 | 110, 163, 112 |
| Hand-off: the nodes' CPU, s | 103, 100, 99 | 104, 121, 110 |
| Workflow on a new cluster: acknowledged, p99, ms | 8.9, 21.6, 8.8 | 385, 1,401, 412 |
| Workflow, run there again: acknowledged, median, ms | 4.8, 5.7, 5.1 | 5.0, 183, 5.3 |
| The same: p99, ms | 9.3, 17.0, 12.1 | 10.3, 836, 12.4 |
| Mount: `untar`, s | 4.43, 7.73, 5.38 | 10.60, 12.47, 10.50 |
| Mount: `cp`, s | 7.13, 8.13, 8.12 | 12.71, 20.66, 13.49 |
| Mount: `rm`, s | 3.06, 3.15, 3.00 | 2.64, 3.92, 2.59 |
| Mount: `committers`, s | 1.31, 1.55, 1.23 | 1.34, 1.66, 1.53 |
| Mount: `stream_out`, s | 0.78, 0.88, 0.80 | 0.69, 0.82, 0.79 |
| Mount: `stream_in`, s | 0.59, 0.51, 0.37 | 0.47, 0.56, 0.36 |
| S3: puts of 4 KiB a second, one client | 303, 331, 259 | 271, 93, 286 |
| S3: the same, 192 clients | 12,121, 11,845, 12,283 | 9,865, 4,018, 10,198 |
| S3: gets of them | 85,231, 60,945, 80,652 | 87,478, 20,710, 70,808 |
| S3: eight puts of 64 MiB at once, MB/s | 1,358, 768, 1,609 | 1,137, 1,322, 1,378 |

By the medians, a mount's `untar` now takes twice as long as in 0.12.0, and its `cp` two thirds longer. Both create files with `O_EXCL`, which [waits for the site's writes](bugs/locks/an_exclusive_create_spares_a_plain_write_that_has_returned.md).
S3 takes a fifth fewer small puts, and serves a tenth fewer gets. The workflow's p99 is longer only on a new cluster, probably because its first changes of name wait for a lease's term.

## 0.14.0

Release builds of `b06cb423` and `ed1811f9` ran in turn on an idle machine of 32 cores, with three sites and their data in memory. `plait bench handoff` offered 15,000 writes of 4 KiB a second for 15 s, and each build used its own generator.
A mount then unpacked 2,000 files of 4 KiB. No run had an error or a wrong byte.

| Three runs each | 0.13.0 | 0.14.0 |
| --- | --- | --- |
| Acknowledgement p50, ms | 5.1, 5.0, 5.6 | 5.1, 5.2, 5.2 |
| Acknowledgement p99, ms | 8.9, 8.6, 15.7 | 8.8, 8.8, 8.8 |
| Visibility p99, ms | 218, 223, 228 | 234, 222, 260 |
| The nodes' processor time for a write, µs | 277, 247, 300 | 259, 267, 274 |
| `untar`, s | 10.5, 11.1, 10.8 | 7.2, 9.3, 7.6 |

The host was busy in the third run of 0.13.0. Three runs do not settle whether visibility is later.
