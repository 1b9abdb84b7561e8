# A site's loss takes a flushed file that it had rewritten and renamed

**Found by.** An independent test of a site's loss.

**How it showed.** A flushed file was replaced or appended to, and its directory renamed. The site was lost with the new bytes on
their way. After `declare-lost` the old path was gone, and the new one failed as lost.

**Cause.** The declaration lets the rename in. Its departure hides the flushed version too, and its put at the new path names lost
bytes.

**Fix.** None yet. Left to try: void a departure together with the put that it belongs to.

**Test.** The case of this name, which is expected to fail.
