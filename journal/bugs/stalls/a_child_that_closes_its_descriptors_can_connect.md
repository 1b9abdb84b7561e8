# A forked child that closed its descriptors could not connect

**Found by.** An independent test of the Python package.

**How it showed.** `connect` raised `LocalError`.

**Cause.** Each Tokio runtime cloned one signal pipe of the process, which the child had closed. Its number could by then be one
of the child's own.

**Fix.** Tokio is built without its `signal` and `process` features, so there is no such pipe. The commands use
`signal-hook-tokio` and `async-process`, which open nothing until they are called.

**Test.** The case of this name.
