# Writes through a mount and fsspec: fewer trips and wake-ups

## The problem
One mount committed about 780 files a second for 16 processes, and `rm -r` took five times as long as on SeaweedFS. I logged every message of the mount's session, and counted context
switches. As in [the last attempt](trips.md), *L* is a question to panels, *R* a read, and *W* a seal. With the data in memory each took 0.2 to 0.4 ms on a busy machine. On an idle virtual one it takes 0.7 ms, since every hop wakes a sleeping processor.

## The least
A change of name needs its claim, its seal, and a word to the panels afterwards: L+R, W, L. A rename needs a second seal. A commit is a creation and a rename, so seven steps in series, besides seven FUSE
requests. On the idle machine that is 5.8 ms, or 2,750 commits a second for 16 processes if nothing queued. Things do queue: a commit is 18 calls, and one thread of the home node serves them all.

## What changed

| Call | Before | After | How |
| --- | --- | --- | --- |
| Create, write, close | L+R, W, W, L+R | L+R, W, L+R | The empty put is still stamped before `open` returns, but waits to be sent with the data. A node at ease has one batch in flight, so the two had never overlapped. |
| A file of `tar -x`, as root | L+R, W, W, L, L, L, W, L, L+R | L+R, W, L+R, W, L+R | A change of attributes on an open file must be announced anyway. That trip now does all that `close` would. Under a read lease no question comes before it. |
| A file of `rm -r` | L+R, W, L | W, L | Once a removal has come in the order of the listing, the next name is claimed beside its seal. |
| fsspec: open, write, close | refresh, R, R, W, publication | refresh+R, W, publication | The look is repeated only if the refresh finds a newer cut. `close` reuses it if it is under 2 ms old, and the session has written and seen nothing since. |
| fsspec: open for reading | refresh, view, R | refresh+view, R | Likewise. |

The mount has one worker thread in place of six. An answer from the site used to wake a thread for each call that it ended. A commit took 43 context switches in the mount, and now takes 13.
The connections of a long read have their own threads.

While changes in a directory follow each other within 10 ms, the mount keeps its shares of the directories above.

## What each gained
Release builds without LTO on an idle 32-core virtual machine, three nodes, data in memory, two directories down. Each cell has three runs, made in turn with the other columns'.
Single calls are medians of 200, in ms. Each column but the last leaves one thing out. Writers still trusted leases then, which the append needed and has since lost.

| | With six workers | Without the cork, the claim ahead and that trust | Without kept shares | All |
| --- | --- | --- | --- | --- |
| Create | 3.1, 3.2, 3.0 | 3.2, 3.0, 2.9 | 2.9, 3.3, 2.9 | 2.7, 3.0, 2.9 |
| Append | 2.5, 2.3, 2.3 | 2.7, 2.7, 2.5 | 1.8, 2.2, 2.1 | 1.9, 2.1, 2.1 |
| Rename | 3.4, 3.4, 3.1 | 3.0, 3.1, 2.9 | 2.8, 3.2, 3.0 | 2.9, 2.9, 2.9 |
| `unlink`, in order | 2.2, 2.0, 2.0 | 2.2, 2.4, 2.2 | 1.4, 1.5, 1.7 | 1.5, 1.3, 1.6 |
| A file as `tar` makes it | 5.2, 5.0, 4.6 | 5.7, 6.6, 5.3 | 4.5, 4.6, 4.5 | 3.9, 4.5, 4.7 |
| Commits a second, 16 processes | 1,048; 1,108; 1,101 | 1,211; 1,203; 1,177 | 1,124; 1,069; 1,070 | 1,149; 1,200; 1,197 |
| The mount's processor time for each | 2.1 | 1.2 to 1.3 | 1.3 to 1.4 | 1.2 to 1.3 |

The cork shows no gain where a sync is free, and was not timed on a disk.

**The aim of 1,500 commits a second is missed.** At 1,100, the home node's one thread for clients is busy all the time, and the mount's worker 80% of it. Neither profile has a peak: waking other
threads takes 16% and 26%, copying 4% and 7%, and no other function 3%. So it takes fewer calls for each commit, as under the write lease below.

## What failed, and what was not built

| Idea | Outcome |
| --- | --- |
| Leave a new file's `fchmod` unannounced until its claim ends, which saves `tar` two trips | Built. `test_the_last_change_of_attributes_wins_though_a_mount_has_the_file_open` failed: another mount must see the change at once. |
| Open a file for writing under a read lease, without a question | Built, and [wrong](bugs/posix/a_change_goes_to_the_file_that_was_just_published.md): a put recalls no lease. |
| Let the worker poll for 2 ms after each call | Built in `55ce660e`. Commits went from 1,086, 1,162 and 1,099 a second to 1,189, 1,191 and 1,179, and single calls gained up to 6%. That is not worth a polling thread in every mount. |
| Let `open` return before its claim, where a lease shows that the name is free | Another mount's `O_EXCL` could then succeed after that `open`. |
| Announce a write beside its seal | The position may never be sealed, and readers would wait for it. |
| Claim all names of a list's `mv` at once | Two lists in opposite orders would wait for each other. |
| Begin each move of a list once the last is queued (170b4880) | It [hung after a restart of the site](bugs/renames/a_lists_move_outlasts_a_restart.md). |
| A write lease: one mount holds a directory, and others' claims and look-ups there recall it | This is the next step, and the only one that halves the rest: a creation or a removal would be one W. After a holder's death, every reader there would need a cut with all that the site has acknowledged. |
