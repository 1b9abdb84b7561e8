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
A process that drops a file [now fails](bugs/hard/a_dropped_file_is_saved_as_a_local_one_is.md), and the reading of handlers
[fails safe](bugs/saving/a_close_that_cleans_up_saves_nothing.md).
