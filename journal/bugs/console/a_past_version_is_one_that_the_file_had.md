# The console offered bytes that a file never had

**Found by.** an independent test of the console.

**How it showed.** After one site appended to a file that another had replaced, a link in the history gave a mix.

**Cause.** Every link named the changing site as a side.

**Fix.** Only the links of a conflict do.

**Cost.** None.

**Test.** The case of this name.
