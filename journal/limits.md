# Fifteen known issues that are limits, and no bugs

0.13.0 listed 59 ways to lose data, to get a wrong answer or to pass a guard. Each had a test that was expected to fail. A review sorted them by cause: 32 need a fix,
12 have none worth having, and 15 match a local disk or break no promise. A test that is expected to fail shows nothing of what does happen, and so long a list hid the rows that matter.

So those 15 are now in the manual, and each test asserts what the manual says, with the way out if there is one. Most are in `tests/test_documented_limits.py`.

| Behaviour | Why it is no bug | What a fix cost when it was tried | The manual |
| --- | --- | --- | --- |
| A failing program closes half a file, and it is saved | Plait saved what it was given, and history has the old file. On a local disk `open` has emptied that already, and DuckDB's failed `COPY` left 10 MB of a partial file. | Three more guesses at the program's intent each lost whole files. | [fsspec](../docs/fsspec.md#files-that-are-not-saved) |
| A killed download leaves a linked file half written | `cp` does the same, and the whole download lies beside it. | | [fsspec](../docs/fsspec.md) |
| A plain put replaces a link | It acts like `rename`, and no file's bytes go. | A look took the median put from 2.25 to 4.46 ms, and failed it at a site that waits. | [Concepts](../docs/concepts.md#plain-writes) |
| A mount's `write` returns before it is on disk | `close` and `fsync` are the acknowledgement, as on a local disk. | | [Mount](../docs/mount.md#what-it-promises) |
| History gives way at a full disk | The data was deleted. The other choice is to refuse new writes. | | [History](../docs/history.md#length-and-space) |
| `rclone move --checksum` onto a link deletes the file | It did so on a local disk too. | | [S3](../docs/s3.md) |
| An upgrade from 0.7.0 changes repaired files | The node refuses until the operator confirms. | | [Deployment](../docs/deployment.md#if-a-node-asks-for-confirmation) |
| Two mappings are in no order | No disk orders their write-back. | | [Mount](../docs/mount.md#mappings) |
| A marker follows an ignored `ENOSPC`, and Apptainer hides a failed save | Both programs ignore an error. The mount's exit code and its token file tell. | It stopped healthy jobs, or synced each `write`. | [Mount](../docs/mount.md#without-root) |
| Another process's open session lags | A view may lag, and later sessions see the write. | A read took 1.9 ms in place of 0.3. | [fsspec](../docs/fsspec.md) |
| A reader can copy other users' lost writes | Rights cover whole containers. | | [Lost writes](../docs/lost.md#rights-space-and-cost) |
| Anyone can ask whether an address is a node's | An address is no data. | | [Access](../docs/access.md#former-keys) |
| A quota is passed on old disks in a partition | Such a site is in the same state as one whose container is empty. | | [Access](../docs/access.md#quotas) |
| A quota is passed by appends until its next count | A write never reads the index. | | [Access](../docs/access.md#quotas) |
| A writer's view holds back all freeing | It loses nothing. It stays in the known issues, under space that stays taken. | | [Space](../docs/space.md#leases) |

A close at exit is the exception among half files: the process can learn its real exit status, so that is a bug.
