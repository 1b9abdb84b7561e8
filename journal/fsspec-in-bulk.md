# fsspec in bulk: one refresh and one publication for a call

## The problem

fsspec's own `put`, `get` and `copy` call a method for each file, and each of those refreshed and published. 300 files of 4 KiB took 5.0, 7.4 and 7.6 s, where s3fs on MinIO took 0.7, 0.4 and 0.5.

## Options

| Option | Outcome |
| --- | --- |
| Call the session's `upload` and `download` | They keep links and mtimes and merge trees, which fsspec's rules do not. Lists and patterns would stay slow. |
| Make the file system async, as s3fs is | Every method changes, and each file still has its own refresh and publication. |
| Bulk calls for the plain cases, and the old loop for the rest | Chosen. |

A bulk write looks at all its names first. If one is refused, or two are in each other's way, it changes nothing, and the batch goes file by file. So errors, and what is written
before them, are as they were, and the comparison with a local file system passes unchanged.

Lists keep their order, since the last name is often a marker. That rules out renaming or copying a list's items at the same time, as s3fs does. Only a tree's or a pattern's files are copied so.

zarr calls through fsspec's async wrapper, which gave each chunk a thread. Calls that one turn of the event loop makes now share a bulk call. Large chunks lost by that, since nothing
was decoded until all had come: 615 ms against 486 for 32 of 4 MiB, in single runs. They go one by one.

## What it gains by itself

Before [cuts on demand](cuts-on-demand.md). Single runs of `bench/fsspec_beside_s3.py`, in ms, with data in memory, on a machine with a load of 15 to 45. The second column is a debug build.

| | Before | Bulk calls | s3fs |
| --- | --: | --: | --: |
| put 300 files of 4 KiB | 4,969 | 60 | 557 |
| copy them | 7,583 | 79 | 429 |
| get them | 7,385 | 52 | 409 |
| mv a list of them | 5,531 | 571 | 659 |
| put 8 files of 16 MiB | 2,178 | 474 | 560 |
| 500 ranges | 918 | 140 | 761 |
| zarr: write 1,000 chunks of 4 KiB | 4,294 | 2,583 | 2,128 |
| zarr: read them | 1,950 | 1,322 | 4,082 |

## With cuts on demand

Three runs in turn, with data in memory. A debug build, on 32 cores with a load of 100, so these are rough. No idle machine has run it yet.

| ms | Plait | s3fs on MinIO | Ratio of medians |
| --- | --- | --- | --- |
| open, write 4 KiB, close | 6.54 · 5.52 · 7.48 | 5.62 · 5.17 · 6.26 | 1.16 |
| open, read 4 KiB, close | 0.93 · 1.58 · 1.17 | 7.67 · 7.72 · 9.10 | 0.15 |
| cat_file | 0.40 · 1.02 · 0.37 | 6.43 · 7.05 · 6.51 | 0.06 |
| mv | 9.00 · 9.19 · 11 | 17 · 23 · 26 | 0.40 |
| put 300 files of 4 KiB | 58 · 49 · 49 | 859 · 1031 · 791 | 0.06 |
| copy 300 files of 4 KiB | 319 · 127 · 129 | 998 · 881 · 1042 | 0.13 |
| get 300 files of 4 KiB | 57 · 48 · 62 | 767 · 621 · 665 | 0.09 |
| mv a list of 300 files of 4 KiB | 1373 · 1179 · 858 | 1054 · 799 · 909 | 1.30 |
| rm twice 300 files of 4 KiB | 22 · 21 · 22 | 401 · 389 · 378 | 0.06 |
| put 8 files of 16 MiB | 508 · 379 · 260 | 502 · 510 · 504 | 0.75 |
| copy 8 files of 16 MiB | 17 · 20 · 28 | 125 · 165 · 83 | 0.16 |
| get 8 files of 16 MiB | 258 · 204 · 180 | 210 · 274 · 177 | 0.97 |
| mv a list of 8 files of 16 MiB | 63 · 44 · 36 | 104 · 104 · 57 | 0.42 |
| rm twice 8 files of 16 MiB | 34 · 14 · 10 | 19 · 22 · 19 | 0.77 |
| cat_ranges, 500 of 4 KiB | 58 · 54 · 60 | 677 · 830 · 1031 | 0.07 |
| zarr: write 1,000 chunks of 4 KiB | 1763 · 1528 · 949 | 3158 · 4428 · 3283 | 0.47 |
| zarr: read 1,000 chunks of 4 KiB | 599 · 828 · 733 | 4914 · 6680 · 5469 | 0.13 |
| zarr: write 32 chunks of 4 MiB | 557 · 356 · 496 | 863 · 954 · 920 | 0.54 |
| zarr: read 32 chunks of 4 MiB | 324 · 543 · 530 | 685 · 514 · 573 | 0.92 |
| pandas: write 25 MB of Parquet | 185 · 149 · 267 | 296 · 273 · 270 | 0.68 |
| pandas: read it | 114 · 131 · 149 | 160 · 114 · 160 | 0.82 |
| Dask: write it in 200 parts | 3443 · 1944 · 2421 | 2821 · 2115 · 2681 | 0.90 |
| Dask: read them | 1344 · 1469 · 1172 | 2700 · 2201 · 2615 | 0.51 |

A single write misses: it makes five calls in a row (refresh, two look-ups, put, publish), where s3fs makes one. A list's renames miss because they keep their order.
