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
