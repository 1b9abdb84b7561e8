# An open file follows its names

Up to 0.13.0, "did my write reach its file, under all its names?" was answered twice, in Python's appender and in the mount, and the simulation could run neither.
A write that missed a rename was refused, and one that missed a link was made up for by copying bytes. Rotating a log from another mount broke its writer with no race,
and six cases showed hard links that lost, doubled or reordered appends.

Now a write that has missed a name is sent again under its first key. This page is about the writer's side of that.

## One type

`OpenFile` in the client has a file's names, and its unconfirmed writes as runs that went to the same names. It has no bytes, since the index gives the pieces of what is late,
and no clock, since its caller says how to meet the renames at a path. `confirm` does this:

1. It looks at each name. For one that has gone, it forwards the late writes and learns where the file is.
2. It gives all names of a hard link the union of their writes.
3. It has its caller meet the renames at each name that is new, has gone or lacked writes, and looks again.

Each name is met once. By then it has all of this writer's writes, so others' cannot keep the loop going. The old loop gave up after four attempts.

A write is refused only if all names that it went to were deleted or replaced.

## Removing one name of a hard link

A writer may know only the name that goes: `ln a b; rm a` is how git and zarr rename.

| Option | Verdict |
| --- | --- |
| Ask history which names the file had, and succeed if all had the write | This was 0.13.0. It can only refuse a write that came after the removal. |
| The same, and resend the void write | Its bytes may be freed by then, since the delete supersedes it. |
| The writer keeps its bytes until they are confirmed | Memory without a bound, and nothing for a writer that has ended. |
| Store the removal as a departure that leads to another name | A rename onto the name needs a put at the same path, and an operation has one record for each. |
| **Follow the removal with such a departure** | Chosen. It takes only what an earlier view showed, so it spares the put. |

The remover reads that view before it catches the others up. So a write is either in them, or late. It holds its claims until the departure is stored, and a writer
waits for those before it takes its file for ended. That costs one read and one write for each removal of a name whose file lives on.

A rename of a linked name no longer catches the others up first, nor starts over for a busy writer. Its put lists the writes, so that can be done at any later time.

## In the mount

An inode still loses its name first, since a look-up cannot tell a rename from a removal. The next call that needs it finds the new one. That call holds no pin, because
a rename back to the old name would wait for it while it waits for the new name. A write that slips in between goes to the old name, and is forwarded.

A look-up or an `open` of a renamed file first asks the inodes that are open for writing and have its identity, so that the kernel gets one inode.

An inode is read by one name. With plain appends, two names can each have what the other lacks, so the mount then unites them before it answers.

**A wrong guess:** that a busy writer could go on while its new name is caught up. Each write meanwhile missed that name too. A writer of 100-byte overwrites, linked five times,
took 6 to 8 s for what had taken 1.1 s, and once a link timed out. Its writes now wait for the catch-up.

## What is left of the old way

Names whose lists of writes do not reach back to a common state are still overwritten or parted, under the claim of the links. That takes a link of 0.9.0, or a write that is over 4,096 places late.

## Before this is released

Forwarding turned writes that used to wait in a late file into writes that apply. An independent test found five ways in which that destroyed later data, within minutes of each other.
So resends, forwarding and conditions were kept out of the release until these are done:

1. **Mend [the renamed database](bugs/renames/a_database_keeps_its_commits_when_another_site_renames_its_directory.md).** It loses commits that 0.13.0 kept in a late file. Any program that keeps two files in step, and removes one by path, is exposed likewise.
2. Run the whole suite, and a few thousand seeds. Neither has seen this code.
3. Run the new tests twenty times under load, and the serial test for 20 minutes with faults. `test_a_busy_writer_reaches_the_links_that_another_mount_makes_meanwhile` timed out twice before writers were paused and the fold was made linear.
4. Time the hand-off, a directory's rename and the removal of a linked name against 0.13.0. Open a link that lags and a late file which that release has stored.
5. Have someone else check the tests that were replaced.

Not built:

- A mount that has removed an open file keeps its writes to itself, though another site may have renamed the file. To send them until the floor has the removal would list every deleted log under `plait lost`, and a client cannot see the floor.
- Python, S3 and the command remove or replace a name of a hard link without catching the others up. `Session::leaving` has what they need.
- A rename or link of an unfinished file by another session does not carry that mark.
- The simulation drives `OpenFile` only with appends and partitions, with its own checks in the place of the oracle's, and without the nodes' forwarding.
