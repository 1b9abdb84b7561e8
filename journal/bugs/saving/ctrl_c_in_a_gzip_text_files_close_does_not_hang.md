# Ctrl-C hung while a compressed text file closed

**How it showed.** With fsspec 2027.1, an interrupt during the close spun for ever in `ExitStack`.

**Cause.** That release closes each layer from an `ExitStack`, also after one has raised. Plait raised the same `KeyboardInterrupt` from each, and
`ExitStack` follows the chain of contexts without looking for a loop.

**Fix.** Each layer raises a copy. A compressor whose file is closed counts as closed, so fsspec does not flush it. The tests now run on the oldest
and the newest fsspec that the package admits.

**Test.** `test_an_interrupt_at_any_call_leaves_the_old_file_or_the_new`.
