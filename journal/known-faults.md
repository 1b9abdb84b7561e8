# The faults that were known in 0.12.0, and where each stands

The numbers are those in the names of cases, such as `k06_*`. The [README](../docs/known-issues.md) has the open ones that a test shows.
"Argued" means that the journal has an argument that no fix exists.

## Lost data

| Id | Fault | State |
| --- | --- | --- |
| K1, K4 | Simulated flushes were lost, and a copy was freed too early | Errors of the oracle |
| K2, K3, K5 | Simulated writes neither show nor are listed | Some fixed, some the oracle's; [the rest is open](open-findings.md) |
| K6, K156 | An unacknowledged delete voids flushed appends | Mostly fixed; [a lost confirmation at a site of two, and some pairs of faults, are left](stale-writes.md#what-is-left) |
| K7, K132 | SQLite at two sites | Fixed, by [a refusal](databases.md) |
| K8 | LMDB or WAL in two mounts | Fixed within a site, by a refusal |
| K9 | An unseen `RWF_APPEND` | Open; a fix is left to try ([how](no-fix.md#an-unseen-rwf_append)) |
| K10, K11, K13 to K15, K136 | Half a Python file is saved | Open; earlier guesses lost files |
| K12 | The same after `sys.exit(1)` | Fixed, but not for a bare `SystemExit` |
| K16, K157 | A rotated log's flushed part is at no path | Fixed, by a file under a new name |
| K17, K162 | `--let-in` shows writes without causes | Not tried |
| K18 | A restored rename makes a late file without bytes | Not tried |
| K19, K163 | `vouch` lets an old disk destroy a flushed file | Fixed, except for a false vouch for snapshots of volumes, at a full site or beside absent nodes |
| K20, K158 | A lost site's rename is dropped | Fixed; [two narrow gaps](bugs/operator/a_lost_sites_acknowledged_rename_is_not_dropped.md) are left, by reading |
| K21, K61, K62 | A rolled-back disk beside a dead node hides a write | K62 is fixed for known copies. The rest is open; a fix is left to try ([how](no-fix.md#a-flush-beside-a-rolled-back-node)) |
| K22, K35, K36, K65, K164 | Data of 0.9.0 or earlier reads differently, or stays listed as missing | Not tried |
| K23 | A failed large file's copy has zeros | Fixed, as far as `TMPDIR` has room |
| K24, K170 | A plain put replaces a link | Open; argued |
| K25 | `rmdir` deletes a file | Fixed |
| K26, K129, K130, K165 | `restore`, a rename or a condition replaces an unseen write | Fixed for writes that claim or had returned. Beside simultaneous plain writes and other sites: Open; a fix is left to try ([how](no-fix.md#conditions-and-unseen-writes)). Two sites' `O_EXCL` has no fix |
| K27 | Two `set_attrs` pass the limit | Fixed within a site |
| K28, K134, K146 | Another site's rename or delete misses a change | Open; [designs on paper](bugs/renames/a_renamed_file_has_another_sites_unseen_append.md) for a rename. K134 was not tried |
| K29 | An earlier `O_TRUNC` erases a slow mount's append | Fixed. With `--no-close-to-open` or silent voters, only narrowed |
| K30, K31 | Gaps around `declare-lost` and in `plait lost` | K30 is fixed. K31 was not tried |
| K32 | A last copy behind a gap raises no alarm | `health` warns, but does not fail. [Not reproduced](bugs/operator/k32_a_last_copy_behind_a_gap_raises_a_warning.md) |
| K33, K160 | A write stays hidden if its order with a revocation is unknown | [Shown to have no fix](no-fix.md#hidden-writes) |
| K33, K159, K161 | A write stays hidden after a change of cutter, or the loss of its cause | Open; a fix is left to try ([how](no-fix.md#hidden-writes)) |
| K34 | A killed program's unconfirmed bytes vanish | Not tried |
| K128 | Two sites' directories mix under one name | Not tried |
| K131 | A full disk ends all history | Fixed, for a sixteenth of each disk |
| K133 | Entries leave `plait lost` unasked | Fixed |
| K135, K171 | `retire` declares a filling site's old data lost | Unchanged; argued. It declares only what every node that is left says it lacks, and a retired site cannot return. So the retirement loses the data, as its question says |

## Wrong answers

| Id | Fault | State |
| --- | --- | --- |
| K37 | A new session lacks a rename after a partial restore | Fixed |
| K38 | A new session lacks a published write | One cause fixed, one the oracle's |
| K39, K41 | A rename reads too early; "caught up" misses a write | Errors of the oracle, and one real cause, which is fixed |
| K40 | A cache under a lease lacks a write | Fixed |
| K42, K137 | False and missed conflicts | Fixed, except where one node's stream overtakes another's |
| K43 | A restored site with an old topology denies files | Fixed, except for snapshots of volumes |
| K44, K142 | Hard links part under plain writes or at two sites | Open; it needs file ids |
| K45, K54, K55 | `sendfile`'s zeros, and untraced appends | Open, with marked tests; argued |
| K46, K48, K50 | A directory's `flock`, a marker after `ENOSPC`, exit codes of other programs | Open; a fix is left to try ([how](no-fix.md)) |
| K52 | pyarrow's `copy_files` hides a refusal | [Fixed](bugs/saving/pyarrows_copy_files_saves_or_fails_at_a_quota.md) |
| K60 | `make` misses another site's change | [Shown to have no fix](no-fix.md#make-and-mtimes) |
| K47, K58, K63, K64 | A lock with two holders, a rename's false error, a wrong status | Not tried |
| K49 | A marker follows a dropped append | Not reproduced. One half was changed by reading, and the other not tried |
| K51 | A mount misses that its writes were void | Did not happen in 318 races |
| K53, K59, K66 | A partial cached file, a skipped log, a file under a directory's name | Fixed |
| K56, K57 | A held-up rename takes effect late | Fixed, unless its node and that one's partner both fail |
| K138 | A suspended mount misses a `close` | Fixed, unless a hypervisor hides the pause |
| K139, K140, K143, K173 | A mount's stale answers after a put, a false `vouch` or an emptied directory | Not tried |
| K141 | Mappings are in no order | Open; [argued](bugs/mount/what_the_kernel_does_not_tell.md) |
| K144 | Causes do not cross placements | Fixed for `mv`. The rest is open |
| K145 | S3 leaves files out | Fixed for names that are not UTF-8, by an error |

## Security and the rest

| Id | Fault | State |
| --- | --- | --- |
| K67 | Two restored sites leak a placed container | Fixed, except for snapshots of volumes |
| K68, K166 | Removed nodes serve a client | Fixed for copies, unless all of a site's former nodes start cut off. Open for snapshots of volumes |
| K70 | `revoke --key` succeeds too early | Was fixed before 0.12.0: `revoking_a_nodes_key_fails_at_a_site_that_waits` |
| K75, K168 | Quotas on old disks | Reproduced; argued. That one limit can lift another was not tried |
| K69, K71, K72, K74, K167 | Revocations at restored sites, one user's load | K74 is [fixed for watches](bugs/stalls/k74_many_watches_keep_a_node_within_its_memory.md), and K72 has [an attempt](bugs/stalls/many_delete_commands_leave_room_for_a_delete.md). The rest were not tried |
| K73 | Deep deletes delay others' deep puts | Fixed. One large operation is still not paced |
| K102 | A site stays closed if the others fall silent during `retire` | Open, with no test; argued. They may have stored its retirement, so it must not take writes. `health` fails and names `apply` |
| K147 to K150, K172 | Names and bytes outside a placement | The audit log of K147 is [fixed](bugs/placement/a_site_that_is_taken_away_keeps_no_name.md). No other fix was tried, and K150 has a marked test |
| K151 | A cut-off site serves a revoked user | Open; [argued](bugs/placement/a_containers_only_site_refuses_a_revoked_user_after_a_restart.md#a-second-look-at-the-proof) |
| K152 | Anyone can dismiss or read another's lost writes | Nodes refuse the dismissal. Reading is unchanged |
| K153 to K155, K169, K174, K175 | Needless errors, and bytes that stay | Not tried |

## Found since by reading, with no test

- A follower that is busy skips a file which was rewritten or deleted between two of its looks.
- Behind `/dev/fd/N`, a mount's `SEEK_END` can give the end from before another mount's truncation.
- The console shows a stopped site as healthy for about 10 s.

## Seen once, and not traced

- A mount's `link` hung for 30 s and gave `EIO`, just after a node's restart. [The checker of all interfaces](checking-all-interfaces.md#what-it-found) saw that twice.
- A mount's write took 13 s after the cutter was killed, in `test_open_files_names_and_locks_hold_while_nodes_die_and_holders_stall`. The machine's load was 150, and explains 6 s.
