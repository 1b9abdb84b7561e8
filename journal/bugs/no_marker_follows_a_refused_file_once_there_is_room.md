# A marker can follow a refused file once there is room

**Found by** a review of the fix for markers after lost writes.

**How it showed.** A program in a mount ignored the error of a write that did not fit. Once there was room, its marker was published beside
the partial file.

**Cause.** The [fence](a_marker_never_shows_without_the_data_before_it.md) falls when the file is closed, a program has had the error and
there is room.

**Fix.** None. The mount cannot tell a marker from other work, so only a fence that stands until the file is removed would stop it. For the whole mount that
stops every writer after one full disk. For the writer's process group alone, it stops a service for good that has handled the error and gone on.
On a local disk such a program's marker shows beside its partial file too.

**Test.** `test_no_marker_follows_a_refused_file_once_there_is_room` in `tests/test_known_issues.py`, expected to fail.
