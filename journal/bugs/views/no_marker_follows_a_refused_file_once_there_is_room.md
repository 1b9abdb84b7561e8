# A marker can follow a refused file once there is room

**Found by.** A review of the fix for markers after lost writes.

**How it showed.** A program in a mount ignored the error of a write that did not fit. Once there was room, its marker was
published beside the partial file.

**Cause.** The [fence](../refusals/a_marker_never_shows_without_the_data_before_it.md) falls when the file is closed, a program has had the
error and there is room.

**Fix.** None that spares programs which handle the error. Two rules were built.

| The fence stands until | Outcome |
| --- | --- |
| The file is removed or started over | This test passed. Both variants of `test_no_kind_of_marker_follows_a_refused_file_until_there_is_room` failed, in which a process makes room and writes a small file. A service would have to remove its database or log to go on. |
| That, or a program has also made room through this mount | Both tests passed. But after an operator had lifted the quota, another job in the mount still got `EDQUOT`. `test_a_mount_goes_on_once_an_operator_has_made_room` now shows that. A program that removes any file before its marker would still pass. |

A program that waits for room and writes a new file, as the manual allows, sends the same calls as one that ignores the error and writes its marker.
So a rule for each process fails too. On a local disk such a marker shows beside its partial file as well.

**A second look** tried to refute that, by reasoning. The mount could remove or empty the partial file when the fence falls, so that no marker stands beside half of it. That destroys the confirmed part
of a log or a database, and the marker would still stand beside no data. It could keep the fence for only the process that had the error, but a shell script's marker comes from another process, and a service's next file from
the same. The claim stands: the program has had the error, and only it knows what its next file means.

**A third look** considered keeping the refused writes, and sending them before the marker once there is room. The program stopped at its first error, so the rest of its file was never given to the mount, and the
file would still be partial. Those writes would also take the room that the program had just made.

**Refuted since.** [A fix is left to try](../../no-fix.md#a-marker-after-enospc).

**Test.** The test of this name in `tests/test_known_issues.py`, expected to fail.

**Since 0.14.0** what is left is [a limit in the manual](../../limits.md), and `test_a_program_that_ignores_a_refusal_can_write_its_marker_but_gets_no_token` asserts that.
