# A directory's rename replaced a file that it had not seen

**How it showed.** One session renamed `from` to `to` while another put `to/report`. Both succeeded, and the put's bytes were nowhere: 10 of 30 tries within a site,
and every time across a partition.

**Cause.** The rename found the target empty and wrote a put for each file. A plain write takes no lock, and another site cannot be asked.

**Fix.** The puts below a renamed or copied directory are marked as expecting nothing. The index keeps whatever lies under such a put, as if neither that nor
anything above it existed, until it is dismissed. `plait lost` and the status list it. Reads fold as before.

| Option | Why not |
| --- | --- |
| Plain writes share the directory's lock | A round trip for every put, and nothing for other sites. |
| The renamer looks again afterwards | The write can arrive later still. |
| The unseen write wins | Right for a put, but of two renames one still loses, and an append would have to apply above a later key. |
| Keep the loser only while the put shows | The next rename of the directory would drop it. Letting only renames spare it can uncover bytes that are freed. |

The mark has a hash of the pieces, so the same rename made twice keeps nothing. A marked put is never pruned, since replicas must agree on a write that
arrives under it. That costs a row for each file, as its departure already does.

**Test.** The case of this name, and `a_file_that_a_directorys_rename_replaces_is_kept_until_it_is_dismissed` in the index.
