# Listings jump over deleted names

## The problem
The last delete of a path is never pruned. To find whether a folder exists, a listing or stat read its rows up to the first live
file. After a million deletes that was all of them, each time, and 100 such listings took every reading thread.

## Options
| Design | Outcome |
| --- | --- |
| Prune the deletes | On paper. A late write would come to life, and nothing improves until the floor passes. |
| A count of live files for each folder | On paper. It depends on the view, and each write would have to read its path first. |
| **Remember the stretches that a listing found empty** | Chosen. Writes pay one look-up, and only while a replica has such stretches. |

A vacancy has 128 to 16,384 names, so a new file in one costs a bounded rescan. It holds for a view by the rule of summaries: the view
has the records that decided it, and none that its finder lacked or that have arrived since. Listings that meet the same names at once
take turns, a vacancy at a time, and use each other's. A listing uses only those within its folder, or its session would depend on
deletes elsewhere.

The first listing after a delete or a restart still reads every row, and twice. A flat one does so in a single call, since a page
cannot end inside a subdirectory. What it has crossed is kept if it times out. Watches that scan do not use vacancies.

## Numbers
Three nodes, one run each, on 32 cores with a load average near 100. The new code was built with `opt-level = 1`, 0.3.0 for release.

| A million files deleted | 0.3.0 | Now |
| --- | --- | --- |
| Listing the parent: before; after, ms | 0.47; 432 | 0.83; 1.6 |
| Another container's slowest call during 100 such listings | timed out at 10 s | 10 ms |
