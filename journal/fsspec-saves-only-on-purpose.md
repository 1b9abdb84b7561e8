# When a Python file is saved

## Problem
A write through fsspec replaced the old file with half of the new one in five of six ways of failing. Only a bare
`with fs.open(..., "wb")` tells the file about the exception. `TextIOWrapper`, `fsspec.open` and pandas just call
`close()`. fsspec's compressors never close the file at all, so a finaliser saved it, and a refusal was lost there.

## Options
All were judged on paper, from the wrappers' source; only the last was built.

| Option | Why not |
| --- | --- |
| Return our own text and compression wrappers | `fsspec.open` and pandas build theirs around the binary file. |
| Discard if any exception is being handled | It loses an error report that is written in an `except` block. |
| Discard if the exception is newer than the file | It loses a log that was opened earlier and is closed in an `except` block. |
| Ask whether the handler will pass the exception on | Chosen. |

The handling frame is at the head of the exception's traceback. In `with` and `finally` its ordinary control flow
reaches `RERAISE`, and in `except` it does not. `dis` shows that; it runs only while an exception is being handled. The
tests hold ten ways of opening to it, so a Python that compiles handlers differently fails them. They have run on 3.11.
An `except` block saves only a file that it has opened or written to. At first any call before `close` passed for a write, so
`log(error); f.close(); raise` saved half a file. Writes are now observed. A wrapper of `io` buffers them, but reads `closed` of the
file below at each. Bytes that arrive under a `close`, `flush` or `__exit__` are a wrapper's last, and do not count.
Where the block may swallow the exception, a failed write looks like a whole one that `queue.Empty` has ended. Saving risks the old
file and silence the new one, so `close` raises. Only `StopIteration` is taken for an end.
`sys.exit(0)` and `GeneratorExit` would hide the loss, so they become errors.

## Finalisers
A dropped file looks the same after `json.dump(x, fs.open(...))` as after a failure: by the time that a traceback lets
go of it, no exception is in sight. Saving it risks the old file and has nobody to report a refusal to. So it is not saved,
and warns. That breaks programs that never close their files, which is the price. The wrappers of `io` announce
their finaliser through `_dealloc_warn`.

A compressed file must then be saved by the compressor's `close`. `fsspec.open(...).open()` hands out only that, so
the codecs are wrapped in fsspec's registry, and leave other file systems' files alone.

## Files that an exception keeps open
A traceback keeps its frames' files, and a large one's lease stopped freeing in every container.

| Option, on paper | Why not |
| --- | --- |
| Ask the collector whether only tracebacks reach the file | A scan of the heap for each step, racing other threads. |
| Move the lease on while the file is unchanged, as a mount does | The usual next step after a failed read is to write the file again. |
| Drop an idle file's lease | A slow reader would lose its version. |
| **Move it on; copy a changed, idle version to a temporary file** | Chosen. Over 1 GiB the lease is dropped instead. |

## Signal handlers
A handler ran while the interrupted call's future stood still, perhaps holding the rename's lock. Spawning only renames
would leave the locks of writers and iterators, and a handler may also wait for another thread. Any call that lasts over
50 ms now continues on a thread of its own while handlers run.

## Since
A process that drops a file [now fails](bugs/saving/a_dropped_file_is_saved_as_a_local_one_is.md), and the reading of handlers
[fails safe](bugs/saving/a_close_that_cleans_up_saves_nothing.md).

## No bytes vanish
Four releases mended the guess one case at a time, and DuckDB still lost whole files in silence. The guess cannot be made right, so a wrong one was made cheap:
a file that is not saved warns or raises, and its bytes are kept for `plait lost`. The guessing is now one package, `plait._intent`, and gets no more cases.

| Choice | Why |
| --- | --- |
| The native file keeps its bytes unless it is told to save or discard them | Python's finalisers do not always run. Dropping the object, closing its session and the interpreter's end all go through one function. |
| A close for a passing exception warns too | A note on an exception that the program then handles is no trace. The warning does not change the exit code. |
| A warning that a filter makes an error is printed instead | It would take the place of the program's own exception, or of a Ctrl-C. |
| A file that the collector finalises stays open | The collector finalises the file before its wrappers, whose last bytes would be lost. |
| The program waits 2 s for the keeping, and its exit waits for the rest | Ctrl-C during an outage must not cost a whole time-out. |
| Only fsspec's dropped files are saved at a free path | Libraries expect that of fsspec. `Session.writer` has always promised the opposite. |
| A file that is dropped as a handler ends is not saved even there | A job that skips existing outputs would take the half for a result. One that a future's exception has kept is still saved. |
| `put_file` and `pipe` keep nothing | Their caller has the bytes, and sees the error. |

Two things failed at first, both at the interpreter's end, where nothing can be imported: the native module imported `types` and `plait.errors` on first use, and
fsspec's `open` imports `io`. The second lost a cached file with exit code 0, so a finaliser that raises now leaves the process failing.

## Closes that cannot be told apart
In each of these a failed program and a healthy one give the file the same calls, with the same exceptions in sight. A rule that refuses one refuses the other.
Each claim was attacked again with a rule that needs no new guess. Three neighbours fell: the [retry](bugs/saving/a_retry_inside_a_fallback_saves_no_half.md), the
[weak reference](bugs/saving/a_weak_references_callback_saves_its_file.md) and the [pool's exit code](bugs/saving/a_handled_failure_of_a_file_that_a_pool_opened_fails_no_process.md). These stand:

| Half a file is saved by | The healthy twin | The attempt |
| --- | --- | --- |
| A bare thread, AnyIO, Trio, or a pool's call from before the failure | A producer hands whole files to a closing thread, and then handles something else. | "Refuse while the opening thread handles a newer exception" was built as a patch. It mended the bare thread, and refused 140 of 200 whole files of a producer that sleeps in `except queue.Empty`. Counting only `finally` would still refuse the whole files in the queue when a later step fails. |
| A clean-up under `shield` or `gather` that writes, or whose file other tasks wrote | A task finishes a file while its opener handles something else. | The same rule for tasks. It was [built before](bugs/saving/a_shielded_close_saves_no_half_whoever_wrote_last.md), and refused those whole files. |
| `atexit` after `sys.exit(1)` | The same program with `sys.exit(0)`. | A handler printed the exceptions of all threads, `sys.last_value`, live `SystemExit` objects, the main frame's position and the audit events, on 3.11. All were equal for 0 and 1. Putting the save off until C's `on_exit` learns the status was not built: `close` would return before the file is saved, so a later handler's `flush` or rename would miss it. |
| A thread that `atexit` stops after a crash | A thread that finishes its whole file after the main one has crashed. | Only the thread's own code knows why its loop ended. |
| Arrow's destructor, for a compressed or buffered stream | Compiled code that closes the stream on purpose. | Arrow's destructor calls the same `Close`. Counting a close at a function's return as a drop was [built before](bugs/saving/a_with_block_saves_what_a_helper_wrote_through_arrow.md), and lost whole files. Keeping them now would still fail working programs. |
| DuckDB's failed `COPY` | The same `COPY` when it succeeds. | A file that logged its calls got `write`, `close` and its finaliser in both, from the same frame, with no Python exception. `std::uncaught_exceptions()` was 0 in both. |

Only an explicit commit would differ, and pandas, Arrow and DuckDB make none. What such a half replaces can be made recoverable only by keeping old versions.

`os._exit` runs no handler, raises no audit event and never returns, so an open file cannot act. Wrapping it in every process, as in `multiprocessing`'s workers, would
catch the calls that go through that attribute. At first that was declined: programs call it to end at once, as a watchdog does, and the wrapper would wait for the network. [A bounded wait](bugs/saving/os_exit_keeps_open_files_and_its_status.md) answers that.
`_exit` from C and `SIGKILL` would pass it anyway. Writing each byte to the site before `write` returns would cover them all, at a round trip for each call.

A second reader refuted two rows in part. Wrapping `sys.exit`, so that it raises a subclass of `SystemExit` that notes when the interpreter reads its code, told 0 from 1
in a trial on 3.11; a bare `raise SystemExit` passes it by. By reading, wrapping `Thread.start` as `submit` is wrapped would tell a thread that a `finally` starts from
a long-lived one, but not work for queues. Neither was built, since each patches one more part of Python to guess at one more form. So these two are declined, not impossible,
and the rows for `shield`, Arrow and DuckDB are arguments and not proofs.
