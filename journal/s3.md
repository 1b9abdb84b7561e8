# S3: a stateless client that depends on the whole cut

## The problem

Nextflow, htslib, DuckDB and rclone speak S3 and carry no token. Their requests go to any endpoint, and they expect a read to see each write that has returned.

## Consistency

| Option | Outcome |
| --- | --- |
| A session for each connection | Clients pool connections, and a balancer spreads them. Not built. |
| Reply at the acknowledgement | Another endpoint's session would miss the write until the next round. Not built. |
| Refresh before each request, and publish before each reply | Strong within a site, but a put does not follow from what its client read elsewhere. Built so, it fails the checker and the test across buckets. |
| That, and each write depends on the whole published cut | Kept. Other sites show an S3 write only after all that its site had published before. |

Reads use sessions that never write, since a session shows its own unpublished writes. Concurrent requests of one thread, user and bucket share a refresh, a look at their paths and a publication.

## Plain writes beside conditional ones

A conditional write must not miss a plain one that sorts before it.

| Option | Outcome |
| --- | --- |
| Every write claims the name | A busy key would take one write for each round, and no put would work while a node is late after a power cut. Not built. |
| The conditional write takes the order key just after what it found | It would sort before its causes. Not built. |
| A plain write tests the lock afterwards, and repeats itself | Readers could see it, then the other, then it again. Not built. |
| A plain write shares the lock on the *tree* at its key, which a conditional write takes alone | Kept. Sharers wait neither for each other nor for absent nodes, and a waiting conditional write keeps new ones out. The nodes did not change. |

A put asks for the lock beside its look, and does not wait for the release, so it makes no more trips in a row than before.

`plait bench s3 --seconds 2 --threads 2`, with development builds in turn, on 32 cores with a load of 31 to 35:

| 4 KiB puts a second | Without the lock | With it |
| --- | --- | --- |
| 192 clients | 10,924 · 10,311 · 6,915 | 7,584 · 8,740 · 8,634 |
| One client | 147 · 180 · 146 | 144 · 199 · 102 |

By the medians it costs a crowd 16%, and a lone client nothing, but the runs differ by more than that. MinIO was not timed again.

## Other decisions

- **The ETag** is hidden metadata that the index drops at the next write. Ordinary metadata outlives an append, and an MD5 would then lie.
- **A deleted bucket has a tombstone,** rather than a live one a marker. With a marker, a container that Python made would stop being a bucket with its last object, and every mount would show the marker.
  The price is that `ListBuckets` opens a session on each container, deleted ones too.
- **Only a directory that S3 put is an object.** Otherwise a tree from a mount would list a key for each directory.
- **A put looks first,** so that `a/` never replaces the file `a`. The look runs beside the refresh.
- **Parts are files,** since staged blocks hold back reclaiming. A completion is a rename of all parts into one file, so it works at the quota.
- **`s3s` 0.14.1** parses and verifies requests. It holds a whole chunk or form in memory, accepts a body without its last chunk, signatures of version 2, unsigned `x-amz-` headers and any
  lifetime of a presigned URL, and ignores unknown parameters. `guard.rs`, `chunks.rs` and `support.rs` close those gaps.

## What the clients found

- samtools 1.16 finds `ETag` only in that spelling. With hyper's `etag` it aborted its upload and **exited with 0**. `spelling.rs` is the fix.
- boto3 does not read `AWS_REGION`, and without a region it presigns with version 2. The error names the setting.
- s3fs's recursive `mv` fails on a nested directory, since it copies the prefix as if it were a key. The test uses `copy` and `rm`.

## Ceph's s3-tests

Revision `5b39871`: `test_s3.py` and `test_headers.py`, without the marks for cloud tiers and bucket logging, against one site at `ca2c9374`.

| Outcome of 761 tests | Count |
| --- | --: |
| Passed | 233 |
| Failed, and pass since: stored headers replaced those of `response-*` (1), and `.-` or `-.` passed in a new bucket's name (2) | 3 |
| Failed only beside other tests' buckets, and passes alone | 1 |
| Skipped | 9 |
| Got `NotImplemented`: mostly encryption, ACLs, versions, policies, object locks, forms and life cycles, and 11 for `GetObjectAttributes` | 465 |
| Sign with version 2 | 25 |
| Send odd `Authorization`, `Content-Length` or `Date` headers. Five expect an error and get none, probably because boto3 restores the header. | 7 |
| Need owners of buckets, or anonymous access | 5 |
| Give bytes to a key that ends in `/` | 4 |
| Differ otherwise | 9 |

Those nine are: a bucket's date, a request id, `x-amz-delete-marker: false`, a put without a length, a part that is listed twice, a conditional delete of a missing key (404 here), metadata
outside ASCII (RFC 2047 here), a key with a control character (404 here, not 400), and ACLs that are set concurrently.

## The history checker

`plait check run --s3` holds each S3 client to a session's promises, while it picks an endpoint at random for each request. 
Two runs passed: 75 s with faults from the whole deck (2,919 writes and 11,699 reads through S3), and 130 s with kills, full disks, quotas and a destroyed site.
Its S3 clients put, upload in parts, delete and get. They do not list, copy or state conditions, and it cannot be combined with `--restore`.

## Speed

`bench/s3_beside_minio.py --runs 1 --seconds 5` on an idle 32-core EPYC machine with one disk: one site of three nodes with two endpoints, and MinIO with two drives. Requests are presigned, over plain HTTP.
**This is a single run.**

| | Plait | MinIO | Ratio |
| --- | --: | --: | --: |
| 4 KiB puts a second, 192 clients (p99) | 13,332 (22 ms) | 1,682 (197 ms) | 7.9 |
| 4 KiB gets a second, 192 clients (p99) | 90,890 (4.0 ms) | 37,751 (20 ms) | 2.4 |
| The same by Zipf(1) | 91,184 | 44,409 | 2.05 |
| Puts a second, one client | 256 | 554 | 0.46 |
| Gets a second, one client | 1,560 | 1,085 | 1.4 |
| A page of 1,000 keys, ms | 6.2 | 29.8 | 0.21 |
| 64 MiB puts in MB/s, one and eight at once | 184; 709 | 353; 928 | 0.52; 0.76 |
| 64 MiB gets in MB/s, one and eight at once | 142; 923 | 660; 2,372 | 0.21; 0.39 |

With three sites, Plait had 12,100 puts and 87,631 gets. With 1,024 clients it had 30,638 and 146,185. Large objects varied widely over those three runs: one get gave 142, 409 and 606 MB/s.
The generator then made and gathered their bytes inside the timed span, which it no longer does.

A get costs about 250 µs of processor time: 107 in the endpoints, 92 in the nodes and 50 in the generator. So 32 cores allow 128,000 a second at that batching, or 3.4 times MinIO's. Five times needs
170 µs. The profiles are flat, and waking threads is their largest item. Puts use only 8 cores: they wait for rounds, so their rate follows the number of clients.

Tried on a loaded machine, once each, where only processor time means much:

| µs for a get | Endpoints | Nodes |
| --- | --: | --: |
| A read for each get, after the shared refresh (kept) | 83 | 88 |
| One read for all gets that share a refresh | 75 | 72 |
| A read beside the refresh, repeated if the cut has moved | 86 | 70 |
| The first, with four threads in each endpoint instead of eight | 63 | 57 |

The first row was 118 and 93 a few minutes earlier, so nothing here is settled. The second and third can read an object twice, and neither was timed on an idle machine. The commit "Try two other ways to serve small gets through S3" has them.
Next to try: fewer threads, one trip for the refresh and the whole cut, and several connections for one large get.
