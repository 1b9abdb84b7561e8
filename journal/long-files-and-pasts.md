# Long files and long pasts, beside 0.3.0

`plait bench table DIR --seconds 20 --shrink N ROW`, with release builds of `b119461` and of 0.3.0, into which these rows' source was
copied. The machine had 32 AMD EPYC cores and no other work, but ran three rows at a time, with the data in memory. The full size ran
once and the tenth twice. Times are in ms unless noted. The target for a file is 3x the same bytes put at once, and for a folder 3x one
that never had the names.

| Row | Figure | Tenth: 0.3.0 | now | Full: 0.3.0 | now | Reference now, full |
| --- | --- | --- | --- | --- | --- | --- |
| `filled`, 1.9 GB | first read | 2,059 · 1,601 | 513 · 384 | 89,654 | 3,777 | 1,513 |
| | read of 4 KiB | 32 · 26 | 0.51 · 0.42 | not reached | 0.31 | 0.28 |
| `patched`, 300,000 | first read | 14,864 · 12,892 | 237 · 123 | time-out | 757 | 14: **missed** |
| | second read | 13,133 · 13,455 | 105 · 56 | | 190 | 14: **missed** |
| | read of 4 KiB | 33 · 31 | 1.3 · 0.56 | | 0.86 | 0.25: **missed** |
| `shared-log`, 100,000 | first read | 47 · 45 | 40 · 47 | 822 | 342 | 17: **missed** |
| | read of 4 KiB | 2.8 · 2.2 | 0.70 · 0.63 | 15 | 0.70 | 0.26 |
| | append and stat | 2.4 · 2.0 | 0.66 · 0.64 | 12 | 1.6 | 1.5 |
| | rename | 21 · 18 | 25 · 27 | 204 | 379 | |
| `long-rename`, 1.1 million | copy | 231 · 269 | 345 · 349 | refused | 4,253 | |
| | rename | 219 · 207 | 194 · 176 | | 2,619 | |
| `copy-again`, 10,000 files | repeat | 207 · 244 | 84 · 138 | 609 | 207 | |
| | MB that it stores | 66 | 0.01 | 657 | 0.02 | |
| `held-back`, 20,000 | unrelated write | 64 · 63 | 60 · 60 | over 20,000 | 66 | |
| `backlog`, 128,000 | seconds until it shows | 5.7 · 5.9 | 5.8 · 5.8 | 7.6 | 7.9 | |
| | CPU-seconds | 2.4 · 2.0 | 2.2 · 2.4 | 6.2 | 9.2 | |
| `restarts`, 120 | kB/s between sites | 43 · 43 | 35 · 37 | 137 | 40 | 29 |
| | ms of CPU a second | 362 · 260 | 294 · 300 | 326 | 368 | 301 |

| `deleted-names`, one run each | 100,000: 0.3.0 | now | 1 million: 0.3.0 | now | 10 million: 0.3.0 | now |
| --- | --- | --- | --- | --- | --- | --- |
| first `ls` of the parent | 71 | 74 | 403 | 516 | 3,030 | 5,032 |
| later ones; 0.7 to 0.9 before the names | 44 | 1.1 | 371 | 0.82 | 3,310 | 1.3 |
| slowest of 200 steps | 1,171 | 78 | 12,417 | 495 | time-out | 111 |
| stat of the folder, over 2 s; 0.2 to 0.6 before | 49 | 0.82 | 473 | 158 | 4,948 | 836 |

The last line mixed the first stats with the rest, so the row now times them apart. On a busy machine the first then took 0.7 s at a
million and 6.4 s at ten million. Later ones took 0.68 and 1.6 ms, against 0.06 and 0.20 before the names.

## What is missed

- Whole reads of patched files and shared logs grow no faster than their writes, but are far from 3x a put: each small write is a block of its own.
- The first listing and the first stat after a delete still read every deleted name, and the listing is slower than in 0.3.0.
- Later stats of a deleted folder take 2 to 11 times as long as of one that never was, since they ask every shard and not one.
- A long backlog takes half as much CPU time again, now that [its logs are held back one by one](many-held-logs.md).
