# An open file is one incarnation of its path

## The problem
Every record named only a path. A job that still had its output open wrote into the file that a retry had put there, a
renamed file came back at its old path with zeros in front, two creators' bytes were blended, and `touch`, which is an empty
append, revived a deleted file. Each was shown with two mounts. A writer cannot ask first: the other site has not heard yet.

## The options
Only the last was built.

| Design | Why not |
| --- | --- |
| Inode numbers, with names that point to them | Every look-up would ask two shards, and a create would write two records. |
| A write names its file's put | A file that two appenders create side by side has no put, and each would void the other. |
| A write follows a rename | The new path is in another shard, which would need the old path's records. Such writes were void at first, and are now kept in [late files](late-files.md). |
| **A write names the operation that began its file, and applies if the file there began no later** | Chosen. |

"No later" is what keeps both appenders: each names its own first write, and the file began with the earlier. A put or a delete
in between makes the file younger than the name, and a rename masks the named key. The rule needs only the fold's state, so
summaries, watches and follows needed no change. Plain writes are encoded as before.

## Opening with O_TRUNC
We first kept it a truncation of the same file, as POSIX has it. A test with two sites that both ran `open(path, "wb")` on an
existing file then read `shorterger of the two`, and that is how most retries write.

| Design | Why not |
| --- | --- |
| Make it a put | `tail -f` and appenders in other mounts would lose the file at each `: > log`. |
| Start over at the handle's first write | It would erase what other processes had written at their own offsets since the open. |
| Give a plain truncation to nothing that meaning | It would change what stored records and Python's `truncate` do. |
| **A record of its own, which voids only earlier openers' writes at an offset** | Chosen. |

Programs that wait for a lock file open it with `O_TRUNC`, which would fail the holder's write. So a handle that was opened that
way and has a lock looks the file up before each write, and goes on.

`ftruncate(0)` has [a rule of its own](last-truncation.md).

## Reclaiming
Verdicts go from the newest record down, so they meet a write before the record that voids it. A void truncation that counted as
covering older bytes would free live data. So a write through an open file covers only records that name the same beginning, which
are void whenever it is. The data of a void write at an offset is found by a second look at the path. The row that lists a void append
prompts that look, so other appends need none.

At first a truncation through an open file could not free appends by path, so a log that Python wrote and `truncate -s 0` rotated grew for good.
A put that is still on its way may sort between the file's beginning and those appends, and then the truncation is void and they are alive.

| Design | Why not |
| --- | --- |
| Truncate by path, or name the last write seen as the beginning | Either empties the file of that late put. |
| Mask the appends, as a rename does | The mask takes a replay of the whole history each time, and would end the file for all who have it open. |
| **The truncation names the positions that a `stat` of the file rests on, and those appends lose their bytes even if it is void** | Chosen, and [replaced in 0.5.0](bugs/renames/a_void_truncation_destroys_nothing.md). |

It costs the mount one round trip. The fold does nothing more unless the truncation is void. Writes at an offset were included at first:
the model test showed that taking one away uncovers bytes that it had let be freed. So `write_at`'s bytes stay until the path is put, deleted or opened with `O_TRUNC`.

## Listing void writes
The writer may be gone before its site hears, so the index finds them. Folding each path as records arrive would slow every put.
A replica stores a row for each write that it sees voided. It first looked only at the paths that it remembered being written through
open files, and missed writes after a restart. Each such path now sets one of 16 million bits, which is stored too, so a put costs one hash.
