# Fetching ahead in the mount

## The problem
With read leases, repeated questions cost no trip, but first ones still did. The kernel's `fuse_request_send` and `fuse_request_end` trace points gave each request of `bench/jobs.py`.

| Kind of cost | Change | Before | After |
| --- | --- | ---: | ---: |
| The first `open` of a small file fetches it | Each file that is read pays for four that follow it in the directory, fetched in batches | `git add`: 611 µs | 54 µs |
| A directory's mtime asks all shards | A walk fetches two levels ahead, with leases and, in one question, mtimes | `du`: 515 µs | 35 µs |
| A listing gave no attributes of files that the mount had written | The inode takes the site's answer if that agrees with its prediction | `du`: 1,296 look-ups | not counted |

The times are medians of one request, from one run each of a debug build at a load of 130 to 160.

Fetched bytes are at most four files for each that was opened, and begin at the third. The session comes to depend on what was fetched, as it did on the listing that named it.

## Polling the device
Four threads wait for requests, and the kernel wakes one for each. `8f251084` has one thread poll for 200 µs while the others keep away, and stops when it is preempted.

| At a load of 90 to 130 | Without | With |
| --- | ---: | ---: |
| `samtools faidx` again, median of three | 0.27 s | 0.32 s |
| A cached read of 4 KiB, median of seven | 69 µs | 385 µs |

It lost on a busy machine, probably since a request waits whenever the only thread has no processor. A run on an idle machine timed out before it gave these figures, so it may yet win there.
SeaweedFS took 0.20 s for that `faidx`.

## A long past
With history on and the default retention, 12 s after the writes. Medians in ms through Python, from one run on the same busy machine:

| A folder of ten files | Listing | Its stat | A file's stat |
| --- | ---: | ---: | ---: |
| Young | 0.71 | 1.38 | 0.05 |
| After 100,000 more were made and deleted | 0.52 | 4.12, and 1.18 just before | 0.04 |
| One was overwritten 50,000 times | 0.29 | 0.51 | 0.04 |
| One has 24,000 appends | 0.30 | 0.51 | 0.04 |

The first listing after the deletes [still reads every row](deleted-names.md).

## What is left
One trace of each job of `bench/jobs.py`, and a log of the mount's calls, at a load of about 70. Nothing here was built, and the causes are from reading those beside the code.

| Cost | Measured | Likely cause, and what to try |
| --- | --- | --- |
| `du` of a tree that the mount has unpacked | 1,301 look-ups take 154 of 403 ms | A `chmod` by name leaves a directory's inode with its old mode, so its lease does not count until the next look-up. A listing also gives no time to the name of a file that `is_just_made`. |
| A mount's first 0.7 s at an empty site | Each component of each path asks a voter group | An empty site refuses leases, and a refused lease is asked for again only after 0.7 s. That is nearly a fifth of the benchmark of commits. Ask again sooner at first. |
| `samtools faidx` | 10,000 reads, at a median of 66 µs | Each is a FUSE round trip. Polling the device is still unmeasured on an idle machine. |
| `tar -x` | Changes of attributes take 11.1 of 19.3 s | Each file's `utimens` and `fchmod` wait for a seal and a voter group, as promised. |
| `git add` | `link` and `unlink` take 11.1 of 26.6 s | A link holds its source's name and then reads its layout. The two could go together. |
| 16 committers | For each commit, 1.15 ms of the busiest node's main thread, 0.82 of the mount's worker and 0.60 of its FUSE threads | No profile has a peak. |

A list's `mv` could claim the next two names while one move is being sealed, and give that claim up if the move is slow. No move would then [wait for a later one](bugs/renames/a_lists_move_outlasts_a_restart.md).
