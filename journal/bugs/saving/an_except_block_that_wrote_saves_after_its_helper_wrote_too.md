# An `except` block that had written no longer saved

**Found by** an independent test of the clients.

**How it showed.** The block wrote, called a helper that caught the same exception and wrote too, and then closed the file. The file was dropped.

**Cause.** [An earlier fix](an_except_block_that_only_closes_saves_nothing_after_an_inner_finally_wrote.md) credited a write only to the innermost handler.

**Fix.** A write counts for every handler that is running. The first write in a handler walks the whole stack.

**Test.** The case of this name.
