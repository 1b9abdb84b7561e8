# Copies whose damage was found at different times did not mend

**Found by.** An independent test of the fixes for damaged disks.

**How it showed.** One block was listed as missing though its file could be read, and `declare-lost` took it without `--force`.

**Cause.** The second node fetched the first one's thinned copy, and so no longer stored or reported its own sound blocks.

**Fix.** A scrap's sound blocks are stored, and reported until then, unless the lane has the batch whole.

**Test.** The case of this name, also with `retire`.
