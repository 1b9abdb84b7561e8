# The tests run as one pool

## The problem

At 0.13.0 the CI took 41 minutes on 32 cores, and had failed three times of the last four. It had 2,611 Python tests, so one failure in a thousand refused most runs.
Its phases ran in turn with 8 to 24 workers, and used about a quarter of the cores. It compiled the upper crates with three sets of features, and `maturin build` ran late, by itself.

## What the tests cost

One run of the Python tests on a debug build, on 24 cores that other builds kept at a load of 60 to 120. Processor time was sampled from `/proc` every 1.5 s, so it misses short commands.

| Tests | Count | Seconds in all |
| --- | --- | --- |
| Light cases | 829 | 16,949 |
| Other tests, and heavy cases | 1,697 | 4,210 |
| Tests on a disk | 49 | 752 |

All cases together took about 8,000 s of processor time, so most of them wait. Four heavy ones took 1,600 s of that.
An idle cluster of nine nodes takes a quarter of a core. So few workers should keep a shared cluster, and only late.
That run had one failure of the product's: a call took 1.88 s against a limit of 1 s.

## The options

| Option | Verdict |
| --- | --- |
| A fixed number of workers | A test takes from almost nothing to 2.5 cores. With 24 admitted at once, and the heavy ones first, over 100 threads were runnable. |
| A table of each test's cost | Not built. It is stale with each new test. Only the order comes from a list. |
| **Admit by the processors' load, above a fixed least number** | Chosen. It needs no table, and gives way to the Rust tests. The least number keeps it going beside other programs. |
| One run of pytest for everything | Not built. Each of 60 workers would collect all tests, for 8 s, and keep an idle cluster. Four runs share one gate instead. |
| Cores of their own for timed tests | Not built. They would be idle most of the time. Those 37 tests run last, at a load of about 35%. |
| A release build | 130 core-minutes against 60, and it has no debug assertions. |
| One set of features for the command, the module and the Rust tests | Only `regex-syntax` and `zerocopy` differ, which recompiles `mount` and `cli`. Unused dependencies would hide that. The command is built with the module's features instead, and the wheel then needs no compilation (0.35 s). |

Clusters are in `/dev/shm` unless a test is about disks. They took up to 6 GB there.

## A whole run

The first run in a fresh clone shared its 32 cores with other work, at a load of 90 to 180. So these times are upper bounds. Its pool admitted 20 tests, and from minute 16 on 36.

| Phase | From | To |
| --- | --- | --- |
| System packages | | 15 s before |
| Python's tools, beside the command's build | 0:00 | 9:49 |
| The module and the wheel | 9:49 | 11:26 |
| The pool, with 3,386 tests | 11:26 | 26:46 |
| The build of the Rust tests, which got almost no idle time | 11:26 | 27:31 |
| Timed tests | 26:46 | 31:03 |
| Rust tests | 27:31 | 37:38 |
| Rust linters, and then planted bugs | 27:31 | 38:27 |

The Rust tests took 10 minutes on 8 threads, so they now get 14. The tests of the other Python waited for turns behind long cases, so they now pass the gate.

## Traps

- A new mount namespace copies every FUSE mount that it sees, so other tests' servers did not end at their unmount. Each worker now has its own.
- Linux shares the processors among sessions, and each node is one. Workers need sessions of their own too.
- A shell's background job ignores `SIGINT`, and so do its children. Tests send it.
- `findmnt --options noexec` matches what lacks `exec`, which is every mount. The first trial ran on disk for that reason. It takes `+noexec`.
- Building the Rust tests replaces `target/debug/plait`, so the Python tests run a copy.

## Tests that accepted too much

A case that missed its trigger was skipped. It now runs again, up to 20 times. Four such cases hit in 32 runs of 32. A fifth, the two-site form of
`an_old_disk_stops_no_reads_beside_sound_ones`, missed in 8 of 8: a site sends for under a second without an answer, and only on a stream that it has begun. It now shows its bug in 14 of 14.

Cases that show an open bug in a race could pass for ever. Those marked `xfail soon` now run until it shows.

| Case | Runs that showed the bug | Mark |
| --- | --- | --- |
| `a_writer_of_tiny_files_leaves_a_slow_disk`, `a_restarted_site_in_touch_refuses_a_revoked_user` | 8 of 8 | soon |
| `a_new_disk_revives_no_old_copies_of_one_machine` | 5 of 5 | soon |
| `an_s3_put_outlasts_its_sites_restart`, `a_live_holder_keeps_its_lock_beside_one_dead_link` | 6 of 8 | soon |
| `a_released_lock_is_free_beside_one_dead_link`, `flushes_go_round_a_gateway_that_cannot_send` | 4 of 8 | soon |
| `k100_a_machine_with_a_slow_link…` | 4 of 4, at a load of 100 and near its limit | sometimes |
| `k80_restarts_leave_an_idle_site_no_busier` | Not repeated: a run took 276 s | sometimes |
| `full_sites_with_placements_recover_by_deletes` | 0 of 8, and 1 of 3 on 0.13.0's release build | sometimes |
| `a_full_site_frees_a_deleted_upload_of_small_files` | 0 of 8, and 0 of 3 on that build | sometimes |

The last one passes in memory and on a disk, for a reason that was not traced. All those runs were on a busy machine.

## Flaky tests

- The split-site case of S3's dates put its object through any node, so both copies could land in the minority. Pinned, it showed its bug in 24 runs of 24.
- `test_lost.py` expected the count of freed bytes to grow by the data's whole size, and failed 4 of 52 runs. The count is net of the packs' indexes. The tests now search the disks for the bytes.

Fixed sleeps were left as they are, since none failed a test at those loads.
