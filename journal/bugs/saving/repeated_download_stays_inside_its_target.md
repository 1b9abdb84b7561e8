# A repeated download wrote and deleted outside its target

**Found by** an independent test of the copy commands.

**How it showed.** A writer of the container made the source a link to a local path, and later a file or a directory. The same
download, run twice, then overwrote `~/.profile`, and with `--delete` emptied `~/thesis`.

**Cause.** The first download made the target itself a link. The second took any link there for the caller's own, and followed it.

**Fix.** A link at the target is followed only if no download can have made it (`crates/transfer/src/target.rs`). A copy gives a
link its source's mtime, while `ln -s` leaves mtime and ctime equal. After making a link, a download checks that the two differ,
and moves the mtime back by 2 s if they do not. Where the file system keeps them equal, it refuses to leave a link at the top.
This also covers links that a download of a whole tree, or an earlier release, has left, and the caller's link to such a link.

Two simpler rules were weighed. Following no link breaks `plait cp FILE ~/scratch` on most clusters. Making no link at the top
leaves the hole open for a download to a part of an earlier one.

The cost: a link of the user's that was moved, or restored by `rsync -a`, is refused too, with a message. Links among the
directories above the target are still followed, since the caller names those.

**Test.** The case of this name, `test_a_download_follows_no_link_that_another_one_left` and
`test_a_download_follows_the_callers_own_link`.
