# A signal handler's write skipped its flush

**Found by.** An independent test of Python and fsspec.

**How it showed.** With `flush=True` in a partition, a checkpoint that a handler saved during `fs.get` returned at once, and went with the site.

**Cause.** A bulk call noted in a context variable that it would publish and flush at its end. Handlers and callbacks share that context.

**Fix.** The bulk call works on a stand-in for the file system that has this state, and that no foreign code gets hold of.

**Cost.** None.

**Test.** `tests/faults/clients/a_write_from_a_signal_handler_or_a_callback_is_flushed.py`.
