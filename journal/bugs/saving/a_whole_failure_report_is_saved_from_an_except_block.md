# A whole report was dropped in silence

**Found by** an independent test of the clients.

**How it showed.** An `except` block called a helper, which wrote a report in `with` and caught the same exception again from `future.result()`. No file was saved, and nothing raised.

**Cause.** The frame that had last met the exception was taken for its handler, though it had left that block. What lay ahead in its code looked like a `finally`.

**Fix.** Only a frame that stands in a handler counts as one. It costs nothing.

**Test.** The case of this name.
