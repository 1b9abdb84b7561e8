# An append that raised `QuotaError` was stored, and `close` stored it again

**Found by.** an independent test of the clients.

**How it showed.** `QuotaError` promises that nothing changed, and in mode `"a"` the next `flush` tries the same bytes. A log was open in that mode when a mount gave it a hard link.
The quota had room for the next record under one name only. `flush` raised `QuotaError`, but the record was in the log. After the quota was lifted, `close` succeeded, and the
log had the record twice. That showed in 3 of 3 runs. With no link, a refused record was stored once in 2 of 2.

**Cause.** `Appender::append` in crates/client/src/append.rs has its append acknowledged, and then calls `reach_links`, whose write to the other name is refused. It returns that refusal as its own.
`_send` in python/plait/filesystem/_appends.py takes every plain `NoSpaceError` for an append that changed nothing, and keeps the bytes for the next try. By reading, a full site can do the same.

**Fix.** Once the append is stored, a refusal for the other names is reported as `UnavailableError`, after which nothing is sent again.

**Cost.** The file takes no more appends, and must be opened again.

**Test.** The case of this name.
