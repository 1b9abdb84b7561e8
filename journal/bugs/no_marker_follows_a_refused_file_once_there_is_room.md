# A marker can follow a refused file once there is room

**Found by.** A review of the fix for markers after lost writes.

**How it showed.** A program in a mount ignored the error of a write that did not fit. Once there was room, its marker was
published beside the partial file.

**Cause.** The [fence](a_marker_never_shows_without_the_data_before_it.md) falls when the file is closed, a program has had the
error and there is room.

**Fix.** None that spares programs which handle the error. A fence that stands until the file is removed or started over was
tried. This test then passed, and both variants of `test_no_kind_of_marker_follows_a_refused_file_until_there_is_room` failed. In
that one a process gets the error, makes room and writes a small file, as the manual allows. The two send the mount the same calls
but for the names, so no rule passes both, also not one for each process. The standing fence is the worse of the two: a service
would have to remove its database or log to go on. On a local disk such a program's marker shows beside its partial file too.

**Test.** The test of this name in `tests/test_known_issues.py`, expected to fail.
