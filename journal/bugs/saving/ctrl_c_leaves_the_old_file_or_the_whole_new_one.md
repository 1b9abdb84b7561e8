# Ctrl-C could replace a text file with an empty or corrupt one

**Found by** an independent test of the Python package.

**How it showed.** About 6% of the interrupts of a small gzip text write did so.

**Cause.** `TextIOWrapper.close` holds an exception from its last flush in C, and still closes the file below, which sees none.

**Fix.** `write`, `flush` and `closed` note any exception that ends them, and such a file is never saved. The note is made in
native code, since an interrupt can land before a method's first `try`. A file whose write was cut short cannot be written on.

**Test.** The case of this name, and `test_an_interrupt_at_any_call_leaves_the_old_file_or_the_new`, which tries each call in
turn.
