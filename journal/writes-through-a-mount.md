# Writes through a mount and fsspec: fewer trips and wake-ups

## The problem
One mount committed about 780 files a second for 16 processes, and `rm -r` took five times as long as on SeaweedFS. I logged every message of the mount's session, and counted context
switches. As in [the last attempt](trips.md), *L* is a question to panels, *R* a read, and *W* a seal. Each took 0.2 to 0.4 ms with the data in memory.

## The least
A change of name needs its claim, its seal, and a word to the panels afterwards: L+R, W, L. A rename needs a second seal. A commit is a creation and a rename, so seven steps in series, besides seven FUSE
requests. That is about 2.5 ms, and 6,400 commits a second for 16 processes if nothing queued. Things do queue: a commit is 18 calls, and one thread of the home node serves them all.

## What changed

| Call | Before | After | How |
| --- | --- | --- | --- |
| Create, write, close | L+R, W, W, L+R | L+R, W, L+R | The empty put is still stamped before `open` returns, but waits to be sent with the data. A node at ease has one batch in flight, so the two had never overlapped. |
| Open, append, close | L, W, L+R | W, L+R | Under a read lease no finished call of another mount can be missing. That holds for a writer too. |
| `utime` or `chmod` by path | L, W, L | W, L | Likewise. |
| A file of `tar -x`, as root | L+R, W, W, L, L, L, W, L, L+R | L+R, W, L+R, W, L+R | A change of attributes on an open file must be announced anyway. That trip now does all that `close` would. |
| A file of `rm -r` | L+R, W, L | W, L | Once a removal has come in the order of the listing, the next name is claimed beside its seal. |
| fsspec: open, write, close | refresh, R, R, W, publication | refresh+R, W, publication | The look is repeated only if the refresh finds a newer cut. `close` reuses it if it is under 2 ms old, and the session has written and seen nothing since. |
| fsspec: each file of a list's `mv` | L+R, W, W, L | L+R | The next begins once the last is queued, which keeps the order. |

The mount has one worker thread in place of six. An answer from the site used to wake a thread for each call that it ended. A commit took 43 context switches in the mount, and now takes 13.
The connections of a long read have their own threads.

## What failed, and what was not built

| Idea | Outcome |
| --- | --- |
| Leave a new file's `fchmod` unannounced until its claim ends, which saves `tar` two trips | Built. `test_the_last_change_of_attributes_wins_though_a_mount_has_the_file_open` failed: another mount must see the change at once. |
| Let `open` return before its claim, where a lease shows that the name is free | Another mount's `O_EXCL` could then succeed after that `open`. |
| Announce a write beside its seal | The position may never be sealed, and readers would wait for it. |
| Claim all names of a list's `mv` at once | Two lists in opposite orders would wait for each other. |
| A write lease: one mount holds a directory, and others' claims and look-ups there recall it | This is the next step, and the only one that halves the rest: a creation or a removal would be one W. After a holder's death, every reader there would need a cut with all that the site has acknowledged. |
