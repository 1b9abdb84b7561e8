# An fsspec URL with a time worked only once

**Found by.** an independent test of whole workflows.

**How it showed.** The second call failed with "bad snapshot name".

**Cause.** The check whether a shared session is still good looked the time up as a snapshot.

**Fix.** Each call opens the past anew. Keeping the session was rejected: `@@now` would stand still for the life of the process, and no time would ever show a write that arrived later from another site.

**Cost.** A connection for each call on the past.

**Test.** The case of this name, and `test_a_relative_time_moves_on_for_calls_and_not_for_views_or_files`.
