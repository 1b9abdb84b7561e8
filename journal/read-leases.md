# Read leases

## The problem
Every component of every path cost a FUSE request and a trip to a panel. Real jobs took about seven times as long as on SeaweedFS, whose mount lets
the kernel keep names for a second and promises nothing about them. [Earlier](mount-caches.md) we had ruled kernel time-outs out, since they show
old misses after a new marker.

## Two mechanisms for two promises
| Promise | Mechanism | Clock |
| --- | --- | --- |
| Reads only go forward | A watch of the directories in use. An answer that has seen a write beyond the watch's cut waits until the watch has got there, and the kernel has dropped what changed. | None of the site's |
| Close-to-open | A lease of 2 s from a majority of a panel. A writer's call returns once the other holders have dropped the name, or their terms have ended. | Rates |

They are independent. The cache in the process rests on the watch alone, so a lease that lapses costs one question to get back, and no listing.
So there is no heartbeat: a lease is taken again only when it is used, at most every 0.7 s. An idle mount holds nothing, and its death delays nobody.

## Choices
Only the chosen ones were built. The others were rejected on paper.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Who waits for the holders? | The writer's home node. Voters only name them, so they answer at once and keep no calls. | Voters that hold their votes: five copies of each notice. |
| What does a holder do on a recall? | It drops that one name and stops trusting the lease. Its next look-up asks the panel, as without leases. | Catch up with the write first: the writer would wait for a cut. |
| When is a lease refused? | Until the voter's floor has every other session's recalled write, 1 to 2 s. So a grant carries no positions, and busy directories get no leases. | A count of writers. |
| How is a lease renewed? | By taking it again. | One renewal for a session: a voter that missed a grant or a recall could vouch wrongly. |
| Does a look-up wait for a lease? | No. It is asked for beside the panel's answer. | |
| What is watched? | The container, but for up to 64 ranges of paths in which others were seen to write and nothing is cached. | A list of directories in each request: kilobytes for each shard and cut. |
| Listings in the kernel | `READDIRPLUS` fills in names and attributes, and the process keeps the listing. | `FOPEN_CACHE_DIR`: a cached listing renews no names, so each would cost a look-up. Snapshots use it. |

An ordinary watch leaves out a path that was made and removed between two cuts. A cache may have seen it in between, so this one reports every written path.
At first it went by the records that decide a path, and so missed the removal of an implicit directory. `test_a_removal_that_arrives_after_later_writes_ends_an_implicit_directory` showed that.

## What the kernel makes hard
This was the design of 0.10.0. [Dropping names](dropping-names.md) has what replaced it.

- Dropping a name takes its directory's lock, which a waiting request may hold. Look-ups under a lease therefore wait for nothing, and give the old state until the
  dropping is done. A change of name can still block it. Then both sides wait until the name has run out, a second at most.
- Three rules make that rare. A miss is kept only from its third time, since mounts that race for `mkdir` have each just missed the name. No file is kept in a directory
  that someone else changed in the last 2 s. And a write that the watch's cut already has makes nobody wait.
- That was not rare enough. 29 of 112 pairs of racing renames took a second, and so did some of a mount's own changes while its other programs polled those names. After one
  such stall, the kernel now gets nothing to keep for 20 s. That bounds the cost and does not remove the cause.
- Expiring a name loses against a revalidation whose answer is on its way, which sets a new time-out afterwards. So a name that has gone is unhashed. That breaks
  `getcwd`, so a directory or an open file is only expired, unless a recall says that it has moved.
- A time-out starts when its caller next runs. The mount allows 0.5 s for that. This is the one place where the order of reads leans on time: it matters only if a
  dropping is blocked and that caller is stalled for longer, both at once.
- A rename takes names along, with their time-outs, to paths under other leases. The mount takes those first, or waits. For a plain file it drops the attributes instead.

## Pages that cannot tear
No safe way was found. A `read` that has passed its check of the attributes may be stalled between two pages for any time. No request marks its end, and no notice waits
for it. Any new page that another thread brings in can then join its old ones. Giving open files `ESTALE` after an overwrite would be safe, but breaks readers that work today.
So only snapshots keep pages, and other files have a cache of 256 MiB of blocks in the process.

## 2,000 mounts, counted
A mount that uses 20 directories all the time takes 30 leases a second, each as dear as one of the two questions of a look-up without leases. Voters keep about 100 bytes for each, 20 MB across
the site. A change in a directory that all hold takes one message to each home node and 2,000 confirmations, for at most 2 s, and then nobody holds it. Walking through a directory leases
only its name, which writers inside do not recall.

## 200 mounts, measured
`bench/many_mounts.py --mounts 200`, once, with three nodes, a debug build and a load of 110 on 32 cores. Each mount reads one file's size four times a second.

| | 200 mounts | 2,000, in proportion |
| --- | ---: | ---: |
| Cores of all nodes: the mounts only watch; they read | 0.19; 0.43 | 1.9; 4.3 |
| Cores of all mounts, likewise | 0.59; 0.93 | 5.9; 9.3 |
| An append and its `close`, which recalls every lease | 310, 198, 119 ms | the lease's 2 s at most |

Every mount showed each append at once. Here all of them wait for the same processors, as mounts on separate machines would not.

## Measured
`bench/jobs.py --samples 60`, once, with a debug build on 32 cores at a load of 110 to 145. So these seconds are rough. SeaweedFS 4.18 kept two copies.

| | SeaweedFS | With leases |
| --- | ---: | ---: |
| Snakemake | 20.1 | 18.4 |
| 2,000 stats | 0.008 | 0.013 |
| faidx, again | 0.26 | 0.37 |
| untar | 26.5 | 37.3 |
| `import pandas` | 4.9 | 3.0 |
| `git add` | 15.2 | 24.6 |
| `git status`, again | 0.058 | 0.084 |
| `du` | 0.27 | 0.47 |
| Geometric mean of the ratios | 1 | 1.28 |

In another such run the stats took 0.014 s with leases and 11.6 s without, and faidx 1.5 s and 0.86 s, both with the cache of blocks.
