# `cp --delete` through a link deleted its own source

**Found by** an independent test of the copy commands.

**How it showed.** With a link to the source's parent as the target, the source and its siblings were deleted.

**Cause.** The check that neither holds the other used the target as it was spelled.

**Fix.** It uses the path that the target leads to.

**Test.** The case of this name.
