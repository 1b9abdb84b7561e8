# The claims that no fix exists, and attempts to refute them

## The problem

Twelve open bugs were put aside on an argument that nothing could fix them. A second reader tried to refute each, by reasoning. Only the probe of pyarrow was run. A fix below is built only where it says so.

An argument stands only if every way out breaks one of the [five promises](../docs/guarantees.md), or the rule that no write waits for another site. A fix may cost speed or availability, or be a clear refusal.
"Local writes continue" is taken to cover creating, appending and overwriting with ordinary tools. It does not cover a call whose purpose is to exclude others. Locks and conditions fail in a split site already.

| Id | Bug | Verdict |
| --- | --- | --- |
| K7 | [SQLite at two sites](#sqlite-at-two-sites) | Falls, and is fixed |
| K9 | [An unseen `RWF_APPEND`](#an-unseen-rwf_append) | Falls |
| K21 | [A flush beside a rolled-back node](#a-flush-beside-a-rolled-back-node) | Falls |
| K62 | [One older disk](#one-older-disk) | Falls |
| K33 | [Hidden writes](#hidden-writes) | Stands for a revocation whose order is lost. Falls for the rest |
| K46 | [`flock` on a directory](#flock-on-a-directory) | Falls |
| K48 | [A marker after `ENOSPC`](#a-marker-after-enospc) | Falls |
| K50 | [Apptainer's exit code](#apptainers-exit-code) | Falls |
| K52 | [pyarrow's `copy_files`](#pyarrows-copy_files) | Falls, and is fixed |
| K60 | [`make` and mtimes](#make-and-mtimes) | Stands |
| K129, K130 | [Conditions and unseen writes](#conditions-and-unseen-writes) | Stands for two sites' `O_EXCL`. Falls for the rest |

Most that fall have one flaw. They show that two runs look alike and need different results, and overlook that a refusal is right in both.

## SQLite at two sites

**[Argument](bugs/locks/sqlite_at_two_sites_keeps_every_row.md).** A site that is cut off must take the commit, since local writes go on. No order of two commits to one page keeps both rows.

**Attempt.** The second step holds, and the first does not. SQLite asks for an exclusive lock before it writes, and nothing says that both sites must grant it.

**Fixed.** [One site writes a database](databases.md).

## An unseen `RWF_APPEND`

**[Argument](bugs/posix/an_append_that_the_mount_cannot_see.md).** It reaches the mount as the same request as a `pwrite` at the end, and the two need different results.

**Attempt.** That covers one request. [The table of options](mount-pages.md#rwf_append) itself tells them apart with a second one, and turned that down for its cost. Refusing both would be right too.

**Left to try.** When a write that the mount cannot trace begins at the kernel's size, raise that size by a byte and fail the write with `EINTR`. A plain write returns at the old offset, and an append at the new one.
Where several such writes of one file are under way, so that a repeat cannot be matched, fail them with `EOPNOTSUPP` and log that `O_APPEND` works.

**Cost.** Each such write takes two requests, and fails in a program that does not repeat it. Under Yama's default, that is every lengthening write to a standing mount without root.

## A flush beside a rolled-back node

**[Argument](restarts-beside-a-dead-node.md#no-rule-catches-the-rest).** Three things cannot all hold: any two machines acknowledge, a flush succeeds after a reboot beside a dead node, and it covers every acknowledged write.

**Attempt.** The proof is sound, but it gives up the wrong one. The five promises let a flush fail, and never let it report a write as saved that is not. The second premise is only this project's wish.

**Left to try.** Either stop excusing a restarted node, or let no node pair with one that is listed as down, or with any after its own start, until a majority has stored that it may. What a note says is then on other disks than the one that goes back.

**Cost.** The first needs an operator after each restart beside a dead node. With the second, two machines that restart apart from their site's majority take no writes. A site that is cut off whole goes on.

## One older disk

**[Argument](simulation.md#one-older-disk).** A and B store a cut, B dies, and A goes back. C sees what it would after a plain crash of both, "and there it must go on".

**Attempt.** It need not. Writes must go on, and they take no view. A view may wait, and must never go backward.

**Left to try.** A node that has started counts towards the latest cut only once it has learned that cut from a majority of nodes that count, from all nodes, or from `vouch`. Until then new views fail, and name the absent node.
That is [built for a directory that is known to be a copy](bugs/views/a_restored_node_beside_a_dead_one_denied_a_file.md), and snapshots are left.

**Cost.** At three nodes, a restart beside a dead node stops new views until an operator acts. At five it takes a third fault, or a power cut from which one node does not return.

## Hidden writes

**[Argument](bugs/access/a_revoked_users_flushed_write_outlasts_lost_disks_at_two_sites.md).** After two sites lose disks, nothing says whether a user wrote before or after her revocation. The write must show in one case and not in the other.

| Attempt | Why it fails |
| --- | --- |
| Date the revocation from the operator's directory | The first revocation may have come from a copy of it that was lost with the site. |
| Have a flush store the log's admission at a third site | A cluster may have two, and otherwise it takes one more loss. |
| Refuse all writes at a site that may have missed a revocation | That is any site that restarts in a partition, where writes must go on. |
| Let credentials expire soon | A site that is cut off either renews them, for her too, or stops all writes. |

**It stands.** Plait cannot know, so it keeps the write, says so and waits for `admit`. The same goes for a write at a waiting site whose user is revoked elsewhere meanwhile (K160).

Three bugs were filed under this argument, which does not cover them:

| Bug | Left to try | Cost |
| --- | --- | --- |
| [A change of cutter withholds a write again](bugs/operator/a_vouched_cut_outlasts_a_disk_from_before_the_restore.md) | Nodes keep a forsaken cut on disk until a later one has its writes. | One more stored cut. |
| An early session's writes stay hidden if a site that it read from is lost (K159) | Refuse its write at once while its view has data that its own site lacks. | Such a step writes only after the backlog. |
| A write whose cause a restore took is acknowledged while two machines are unheard (K161) | Hold it back until some machine is heard to have the cause. | Some sessions wait in a split site. |

## `flock` on a directory

**[Argument](bugs/locks/a_lock_on_a_directory_has_one_holder.md).** The kernel grants the lock itself, and sends FUSE nothing.

**Attempt.** That is so: `fuse_dir_operations` has no `flock`. But FUSE is not the only way to hear of a call, and the harm to Plait's data comes from writes, which the mount does see.
That a holder may also work outside the mount is no reason to leave those unguarded.

**Left to try.** `plait run` starts its job, so it can give it a seccomp filter that reports each `flock`. It takes the site's lock for a directory of the mount, and then lets the call go on.
A standing mount can look in `/proc/locks` before each change while one of its directories is open, and refuse the change with `ENOLCK` if one is locked.

**Cost.** The filter needs `no_new_privs`, which stops set-id helpers. The look slows changes, also refuses programs that use one mount rightly, and can miss a holder in another PID namespace.

## A marker after `ENOSPC`

**[Argument](bugs/views/no_marker_follows_a_refused_file_once_there_is_room.md).** A program that ignores the error and writes its marker makes the same calls as one that handles it and writes another file.

**Attempt.** Then refuse both. The first rule that was built did so, and passed the test. It was dropped since it stopped healthy programs, which is a cost.
The likeness to a local disk is not exact either: the mount also drops queued writes whose calls had returned.

**Left to try.** Keep the fence until the file is removed or started over, or someone accepts the partial file by setting an attribute on it. The mount's log names the command.

**Cost.** After a full site, each mount that lost a write needs that step or a restart. Two tests of going on without it must change.

## Apptainer's exit code

**[Argument](bugs/saving/apptainer_hides_a_failed_save.md).** The mount learns of some failures only after the command has ended, and Apptainer drops the mount's exit code.

**Attempt.** `stopFuseDrivers` does drop it. But the mount learns late only because it answers a `write` before the site has.

**Left to try.** On a device that was passed as `/dev/fd/N`, answer each change only once it is acknowledged, and refuse shared writable mappings. Every failure is then that of one of the command's own calls.

**Cost.** A round trip and a sync at the site for each `write`, in such mounts only.

## pyarrow's `copy_files`

**[Argument](bugs/saving/pyarrows_copy_files_saves_or_fails_at_a_quota.md).** Arrow drops the error of `close`, and only Arrow can change that.

**Attempt.** With pyarrow 27 and a file whose `close` raises, the call returned for a file and for a tree, with and without threads. It never called `flush`.
But `copy_files` is a Python function, which looks up `_copy_files` and `_copy_files_selector` in its module at each call. Plait already wraps parts of fsspec and of Python for the same purpose.

**Built.** Plait wraps those two once `pyarrow.fs` is imported, and raises the error of any close that failed in the call.

**Cost.** It leans on two private names, and needs a hook for a later import.

## `make` and mtimes

**[Argument](bugs/posix/a_new_mount_dates_a_directory_after_its_late_change.md).** No mtime of an input suits two targets that two sites built in a partition.

**Attempt.** The argument moves only the input's time. The stale target's could move instead: its record could name what its mount had looked at, and it could be dated before any change to those that it had not seen.
That takes no write by a reader, is the same at every site, and solves the argument's example.

It fails on another. In a partition, both sites look at `a` and `b`. One then writes `a`, and the other `b`. If `b` is built from `a`, it must now be the older of the two, and if `a` is built from `b`, the newer.
Plait sees the same calls in both cases, and `make` takes equal times for up to date. To fail `stat` for such a pair would make the files of any two concurrent jobs unreadable.

**It stands,** on this second example.

## Conditions and unseen writes

**[Argument](looks-under-claims.md#one-way-to-look).** Plain writes ask nobody, so a condition or a directory's rename cannot count one that is under way. Nor can it count a write at a site that is cut off.

**Attempt.** It need not count them. A plain write that it has not seen overlaps it in time, or is at another site, so either order is right. The loss comes from choosing the order in which the condition was false.

**Left to try,** for a plain write at any site: the conditional record names the version that it saw, and takes effect directly after that one. Every unseen write then applies on top of it, as if it had come later.
Removals [name what they saw](looks-under-claims.md#records-that-spare-the-unseen) already. Within a site, plain writes could also share the name's claim, as S3's do, which costs only speed.

Two conditions at two sites cannot both be true in any order, so one must be refused. **Left to try:** give each container one site for S3's conditions, `create`, modes `"x"` and `"r+"`, and `restore`. Elsewhere they fail and name that site.

**Cost.** The first changes how the index orders a path's records. The second confines such commits, as Delta's or Iceberg's, to one site.

**It stands for `O_EXCL` in mounts at two sites.** `cp`, `tar` and `mkstemp` create their files with it, so a site that refused it in a partition would have stopped ordinary writes.
Each site must grant it when the other is idle, and cannot tell that from the run in which the other grants it too. Both then succeed, and a path shows one file.
