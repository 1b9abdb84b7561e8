# A handled time-out in an `asynccontextmanager` failed the process

**Found by.** An independent test of the fixes.

**How it showed.** The program caught the error and wrote a fallback, and exited with 1.

**Cause.** An unreleased [fix](a_file_in_a_dropped_generator_is_saved_or_fails_the_process.md) took every cancellation in an
asynchronous generator for a drop.

**Fix.** It is one only if no coroutine is waiting for the generator.

**Test.** The case of this name.
