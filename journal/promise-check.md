# An independent check of the promises, for 0.12.0

Someone who wrote none of Plait listed what the manual promises, recorded clients of every interface under faults, and checked the record. The recorder and the
checker share no code with [`plait check`](history-checker.md), and are not in the repository.

**No run showed a wrong answer or a lost write.** The check found one outage, which is fixed.

## Method

About 60 clients at three sites use Python sessions, early sessions, fsspec, the command, 13 mounts and two S3 endpoints at each site. They share an ordinary container, and one that is
placed at two sites. Each writer has small folders of its own, of which the checker keeps an exact model. Everyone reads those, and a reader often goes on to what the
writer had just read. From the answers alone, the checker works out what each client must know. Other files are shared by all writers.

Up to four faults run at once. Nodes are killed, paused, cut off in one or both directions, and given wrong clocks and hung, empty or old disks. Sites are cut off, and mounts, endpoints and clients are
paused. Each node has its own ext4 image, and a power cut drops what it had not synced: at one node, at a site, or everywhere. Some runs drain nodes, change the number of shards or
change the placement. Some end with a site that is retired, restored or wiped under load. Sites have three to five nodes, and the retention window is 2 to 8 s.

| Builds | Runs | Calls | Faults | Of those, power cuts | Old or empty disks |
| --- | ---: | ---: | ---: | ---: | ---: |
| First: `a539dfcc`, `5501449f`, `ac8c9300` | 18 | 837,884 | 854 | 147 | 66 |
| Repeated: `db370d48`, `05eccd96` | 4 | 117,464 | 173 | 35 | 33 |

One more run of `a539dfcc` had 15 nodes on separate machines, with 34 power cuts of a node and 90,295 calls. It passed, and is not in the counts below.

## The promises

| Promise | How it was checked | First | Repeated |
| --- | --- | ---: | ---: |
| An acknowledged write lasts | The count is of writes. Every site's last state must include each. | 177,259 | 21,373 |
| A flushed write outlasts its site | The count is of flushes. The last state must include all that each flusher knew. Only the runs that lose a site test this. | 1,495 | 182 |
| A read shows a prefix of each log | Each answer must equal the model after some step that had begun. | 515,940 | 74,185 |
| Own writes, causes and tokens; no going back | That step must be no earlier than the reader's causal past. | 548,228 | 75,603 |
| One read comes from one cut | A view or a shared log must have the causes of all that it shows. | 39,130 | 6,406 |
| One cut gives the same bytes | Held views, cuts' strings and snapshots are read again, the last two at any site. | 1,605 | 165 |
| Appends are whole, show once and have one order | Each read of a shared log is compared with the last. | 9,048 | 1,586 |
| Sites come to agree | All files are compared, for each site and container. | 81 | 20 |
| A site that is cut off confirms no flush | A write and its flush lie within one partition. | 40 | 2 |
| It goes on acknowledging | These writes are only counted. | 13,048 | 573 |
| A published write shows in later sessions | By the time of day, for Python, fsspec, commands and S3. | 209,901 | 24,795 |
| Close-to-open, with read leases | By the time of day, between a site's mounts. | 123,521 | 18,777 |
| A mount's reads only go forward | Two programs share a mount, and some files stay open. | 158,153 | 37,276 |
| S3 reads each write that has returned | Each request goes to either endpoint. | 39,189 | 4,666 |
| A new name has one winner | Four interfaces race at the same tenth of a second. | 24,726 | 3,098 |
| A lock or `If-Match` has one holder | A counter may repeat no value. | 24,681 | 2,853 |
| A conditional put replaces no plain one | Two S3 clients put the key of the moment. | 1,212 | 1,662 |
| Renames are atomic, and take turns | Clients move six files and their directories. Each listing must have each file once. | 5,869 | 1,498 |
| An append beside a rename is kept | It must be in a rotated file, a late file or `plait lost`. | 12,053 | 1,470 |
| A void write spares the new file | Another session replaces an open file. | 1,253 | 145 |
| An unsaved file is kept, and does not show | An exception cuts a write short. | 576 | 64 |
| A watch misses nothing; a follow gives each append once | Each runs until the end, and is compared with the last state. One that raises starts over. | 154 | 36 |
| History has every version | Twelve folders for each site and container are read as of each change. | 18,825 | 3,428 |
| The past is ordered and causally closed | Several writers' files are read as of one time. | 29,342 | 7,518 |
| `restore` brings a version back | A file is replaced, deleted and restored. | 192 | 61 |
| Conflicts are listed | Two sides of a partition put one path. No file with one writer may be listed. | 20 | 3 |
| `du` and `find` read one cut | Of small folders, and of 1,500 files that are being put, renamed or deleted. | 25,457 | 3,393 |
| A placed container stays at its sites | The third site's disks are searched for its clients' names, which are in its paths and bytes. The search must find them at the first site. | 18 | 4 |

Two narrower loads ran under faults too, at `5501449f` and `db370d48`. In one, readers spin on a leased directory that another mount is about to change: 51,598 reads, none stale.
In the other, a chain of S3 puts crosses three buckets and two sites, and all sites read it backwards: 33,880 pairs of reads, none out of order.

## The checker's own test

It catches each of 21 forgeries of a sound record, such as a flipped bit, a stale read, an effect without its cause, a second winner and a flush in a partition.
The forgery for close-to-open was missed once. It could pick a read through a descriptor that was already open, which that promise does not cover, and it is caught since it leaves those out.

These alarms were the check's own mistakes:

- fsspec's mode `"a"` creates an empty file at the open, which the model lacked.
- A failed append was listed by `plait lost`, as the manual says.
- The recorder renamed into a directory that it had not made. Later, `os.makedirs` took an outage's `EIO` for a missing directory.
- A flush was confirmed while the container's other site was cut off. The placement had a third site at that moment.
- In one run the last readers waited for each other under different names, so its last state was not read.

## The find

A node that was restored with `cp -a`, and lost power before the kernel had written the copy, never started again: its `identity` was damaged. It had passed `health --strict` and
acknowledged writes by then. A start did not sync an `identity` that was already right. The same steps pass at `db370d48`.

## The earlier testers' cases

All 278 ran once in their first form, at `ac8c9300` in a debug build on a loaded machine. 268 passed, and no failure is a new bug.

| Case | Why it fails |
| --- | --- |
| `a_failed_duckdb_copy_leaves_the_old_file`, `inotify_reports_another_mounts_file`, `lmdb_in_two_mounts_keeps_every_record`, `restored_site_with_old_topology`, `a_lock_on_a_directory_has_one_holder`, `added_site_outlives_the_others` | Each was a known issue or a stated limit at that commit. |
| `put_and_rename`, `repeated_random_reads` | Known to be slow: up to 5.5 times a put, and 3.1 times a local disk. |
| `rewriting_a_file_spares_what_replaced_its_hard_link` | It expects another mount's append to part a hard link, which no longer happens. |
| `an_append_is_published_and_flushed_when_it_returns` | It failed in two of four tries: a session that was already open missed 4 and 7 of 50 appends on their return. The manual promises them only to later sessions, and the repository's copy tests that. |

## Power cuts, again

The run on separate machines was repeated at `05eccd96`, with 27 power cuts: of two nodes, of a site, of a site that was cut off, and of all 15. Every promise held in 48,645 calls.

## Not checked

- Heavy load. These were debug builds at a few hundred calls a second, with bursts of 1,500 files. No time was checked, except that each call ends within 75 s.
- Full disks, quotas, flipped bits, and that space is in fact freed.
- Credentials, revocation, the audit log, upgrades, added nodes and sites, and what `plait status` says.
- Symbolic and hard links, mappings, `sendfile`, modes, metadata, `fcntl` ranges, `plait run` and the console.
- Files of over about 0.5 MB, uploads in several parts, and S3 listings of several pages.
- Held-back, withheld, displaced and misplaced writes in `plait lost`, and the loss of two disks at once.

The earlier testers' cases cover many of these, one at a time.
