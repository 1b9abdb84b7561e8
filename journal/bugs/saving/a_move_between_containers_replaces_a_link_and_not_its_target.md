# A move between containers overwrote a link's target

**Found by** an independent test of the Python package.

**How it showed.** The link stayed, and the file that it led to was replaced.

**Cause.** The copy followed the link that the move had planned to replace.

**Fix.** The copy of a move replaces the link.

**Test.** The case of this name.
