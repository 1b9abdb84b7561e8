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
tests hold ten ways of opening to it, so a Python that compiles handlers differently fails them. They have run on 3.11;
the test of the handler alone has also run on 3.12 and 3.13.
An `except` that calls nothing but `close` before it raises has written nothing, and counts as `finally`. One that calls anything else
first saves, because it cannot be told from a report that is followed by the same `raise`.
`sys.exit(0)` and `GeneratorExit` would hide the loss, so they become errors.

## Finalisers
A dropped file looks the same after `json.dump(x, fs.open(...))` as after a failure: by the time that a traceback lets
go of it, no exception is in sight. Saving it risks the old file and has nobody to report a refusal to. So it is not saved,
and warns. That breaks programs that never close their files, which is the price. The wrappers of `io` announce
their finaliser through `_dealloc_warn`.

A compressed file must then be saved by the compressor's `close`. `fsspec.open(...).open()` hands out only that, so
the codecs are wrapped in fsspec's registry, and leave other file systems' files alone.

## Signal handlers
A handler ran while the interrupted call's future stood still, perhaps holding the rename's lock. Spawning only renames
would leave the locks of writers and iterators, and a handler may also wait for another thread. Any call that lasts over
50 ms now continues on a thread of its own while handlers run.
