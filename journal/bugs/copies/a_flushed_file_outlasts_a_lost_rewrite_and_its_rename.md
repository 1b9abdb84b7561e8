# A site's loss takes a flushed file that it had rewritten and renamed

**Found by.** An independent test of a site's loss.

**How it showed.** A flushed file was replaced or appended to, and its directory renamed. The site was lost with the new bytes on
their way. After `declare-lost` the old path was gone, and the new one failed as lost.

**Cause.** The declaration lets the rename in. Its departure hides the flushed version too, and its put at the new path names lost
bytes.

**Fix.** The departure and the put are in different shards, so the departure now lists the put's bytes as its *freight*. If some of that is
declared lost, the departure removes nothing. While the site lacks some of it, what the departure took is not freed. Four things had to go with that:

- A file that is already lost must still move, so the freight says how many losses its renamer knew of.
- A file that a later append or write began at the old path must not be mixed into the old one, but an append after the declaration belongs to the old one.
  So each lost range now has the time of its declaration.
- The old path does not name the lacked part of the freight. Otherwise deleting the new path would leave the site lacking it for good.
- Writers who open the restored file name the departure as its beginning, or each of their writes would also go to a late file.

It costs about 20 bytes in the record of each renamed file, and as much again for each further batch that has its bytes. Batches and topology slots change, as part of data
directory 6. Renames that earlier releases wrote have no freight, and stand. Telling the loss from the old path's own records was turned down: a put that is missing there may have been pruned.

**Test.** The case of this name, also with `append` and `full`; the tests of renames in `crates/index/src/tests/lost.rs` and `crates/sim/tests/sim/hollow.rs`.
