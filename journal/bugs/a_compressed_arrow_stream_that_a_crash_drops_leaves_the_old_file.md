# A crash published half of a compressed Arrow stream

**Found by.** An independent test of the clients.

**How it showed.** A job opened `x.csv.gz` through pyarrow without `with`, and died of an exception. The old file was replaced by
the first half.

**Cause.** Arrow's destructor calls `close`. At the interpreter's end no frame and no exception is left to tell by.

**Fix.** A close from no Python code while the interpreter ends counts as dropping the file. If a future held the exception and a
function's return lets it go, the destructor runs under an ordinary call, as a wanted `close` by compiled code does. That is still
open: going by the name of the call would drop whole files that libraries close.

**Test.** The case of this name. With `pool` it is expected to fail.
