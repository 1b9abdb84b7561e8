# A lost site's rename replaced a flushed file with nothing

**Found by** an independent test of a site's loss.

**How it showed.** After `retire` and `declare-lost`, a flushed file failed as lost.

**Cause.** The rename had come in the light lane, ahead of its bytes. Declaring those lost released it, and it took the place of the flushed version.

**Fix.** Rule 5 of [hollow copies](../../hollow-copies.md), which also says what is left open.

**Test.** The case of this name; `last_copies::a_write_behind_a_rename_whose_bytes_are_freed_shows_once_those_are_declared_lost`.
