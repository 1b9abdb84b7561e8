# The move that `plait mv` advised lost a flushed file with one site

**Found by.** An independent test of everyday work.

**How it showed.** It said to use `cp -r`, then `rm -r`. The small delete overtook the copy, and the site was lost.

**Cause.** Nothing orders two commands.

**Fix.** The advice has `--flush`, as do that of `place` and the manual's way to place a written container.

**Cost.** The copy waits for another site.

**Test.** The case of this name.
