# A follower gave twice the lines that a rotation had not seen

**Found by.** An independent test of the clients.

**How it showed.** One site renamed a log while another appended to it and followed it. At a round trip of 150 ms, `tail -f` printed 11 or 12 lines twice.

**Cause.** The follower had given those lines before the rename arrived. The rename left them at the path, and the follower read the new file from its start. A delete, put or truncation that lands below given appends did the same.

**Fix.** The index sees whether the present file is made only of appends that the earlier cut showed and of new writes that extend it. If so, it answers with a cursor in place of `Replaced`. The follower takes the ended files' last gains, starts over, and gets only the new writes from that cursor. The wire format is the same.

Skipping a count of bytes would not do, since a late append can lie between the given ones. A file whose bytes were overwritten is still given whole.

**Cost.** Each answer that starts a follower over reads the present file's records once more. What follows such a restart is no longer the whole file.

**Test.** The case of this name, and `a_follower_does_not_get_again_the_appends_that_outlast_an_end` in the index.
