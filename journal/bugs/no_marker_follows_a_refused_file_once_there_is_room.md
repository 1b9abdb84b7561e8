# A marker can follow a refused file once there is room

**Found by** a review of the fix for markers after lost writes.

**How it showed.** A program in a mount ignored the error of a write that did not fit. Once there was room, its marker was published beside
the partial file.

**Cause.** The [fence](a_marker_never_shows_without_the_data_before_it.md) falls when the file is closed, a program has had the error and
there is room.

**Fix.** None yet. A fence that stood until the file was removed would stop a standing mount's other writers for as long.

**Test.** `test_no_marker_follows_a_refused_file_once_there_is_room` in `tests/test_known_issues.py`, expected to fail.
