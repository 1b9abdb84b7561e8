# `--dismiss-all` destroys another user's file in the snapshot of old copies

**Found by** an independent test of the operator's tools.

**How it showed.** At a cut-off site, Lee put a file, took a snapshot and deleted the file. The site was taken away with `--force`, and `plait lost` there listed the file as Lee's.
Kim ran `plait lost --dismiss-all`, which said "left 2 of other users". But Lee's file had left the list, and no site had it any more. That happened in 5 of 5 runs, and not if the file was also outside the snapshot.

**Promise.** "Only an entry's own user or an administrator can dismiss it, and `--dismiss-all` leaves the others" (docs/lost.md).

**Cause.** `Entries::next_page` in crates/client/src/lost/misplaced/entries.rs gives a snapshot's entry no user, so `may_dismiss` is true for everyone. Dismissing it deletes the snapshot, with all files that only it keeps.
`Dismissals::decide` checks no operation on a snapshot either. Naming the snapshot's creator would not be enough, since its files may be other users'.

**Fix.** A snapshot's entry belongs to the users of all listed files that it keeps. Nodes do not check that, since any writer may delete a snapshot on purpose.

**Cost.** Only an administrator can dismiss a snapshot while it keeps several users' listed files.

**Test.** The case of this name.
