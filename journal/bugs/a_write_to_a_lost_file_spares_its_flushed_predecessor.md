# After a site's loss, a write to its lost file lands in the flushed one before it

**Found by.** An independent test of a site's loss.

**How it showed.** A flushed file was replaced by a large one, which a mount then patched or truncated. The site was lost with the
large write on its way. After `declare-lost` the flushed file had the new header on the old body, or was cut short, with no error.

**Cause.** The mount's write names the lost put as its file's beginning. `Shape::admits` takes any file that began earlier for the
same one, which is the rule for files begun side by side.

**Fix.** None yet. Left to try: the guard that `Version::is_void` has for the later parts of a long rename.

**Test.** The case of this name, which is expected to fail.
