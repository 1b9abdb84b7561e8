# An inner `except` block's write let an outer one save half a file

**Found by** an independent test of the clients.

**How it showed.** Both blocks were in one function. The outer one only closed and raised, and `[1]` replaced the old file.

**Cause.** Handlers were told apart by their frames alone.

**Fix.** A handler is a frame and a place in its code. Each write in a handler looks that up.

**Test.** The case of this name, and `test_each_block_of_one_function_saves_by_its_own_write`.
