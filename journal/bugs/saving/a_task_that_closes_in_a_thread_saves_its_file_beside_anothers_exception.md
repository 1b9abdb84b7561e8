# A task that closed in a thread lost its file to its driver's exception

**Found by.** An independent test of the fixes.

**How it showed.** A task ran to its end under `finally: run_until_complete(task)`, and closed its whole file by
`to_thread(file.close)`. The file was not saved, its marker was, and the process exited with 0.

**Cause.** The exception was handed to the thread without the tasks that lie between the call and its handler.

**Fix.** Those are handed on too, and the close compares them with the file's openers and users.

**Test.** The case of this name.
