# A caught error of `open` made the process exit with 1

**Found by** an independent test of the Python package.

**How it showed.** A program caught the `LookupError` of `fs.open(name, "w", encoding="nope")`, and ended well. Its exit code was 1.

**Cause.** The binary file was open by the time its text wrapper failed. Nobody could close it, so it counted as dropped.

**Fix.** Whatever makes a wrapper gives the file up if that fails.

**Test.** `test_a_refused_text_option_leaves_no_debt` in `tests/test_python_files.py`.
