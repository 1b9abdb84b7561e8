# `expand_path` ignored two arguments

**How it showed.** With fsspec 2027.1, `cat` of a tree through `blockcache` raised `IsDirectoryError`.

**Cause.** `withdirs` and `assume_literal` are newer than Plait's method, which dropped them.

**Fix.** It honours both.

**Test.** The test of this name.
