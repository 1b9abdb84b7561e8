# Python's `download` left partial files after Ctrl-C

**Found by** an independent test of the Python package.

**How it showed.** Up to ten `.plait-partial-*` files stayed, after 29 of 30 interrupts.

**Cause.** Other threads still held them when the interpreter ended.

**Fix.** Dropping a download waits for the threads that write for it. An interrupt can take as long as the batches under way.

**Test.** The case of this name.
