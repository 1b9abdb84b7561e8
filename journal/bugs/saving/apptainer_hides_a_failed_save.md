# Under `apptainer --fusemount`, a failed save leaves the exit code 0

**Found by** reading the mount's manual against its promises.

**How it showed.** A job whose last writes the site refused, or never acknowledged, ends with its command's code.

**Cause.** Apptainer signals the mount's process after the command has ended, waits for it, and discards its exit status
(`stopFuseDrivers`).

**Fix.** None is possible in the mount, which learns of some failures only when the command's code is fixed. What it can do is
done: an exit [waits for its files](a_file_that_exit_closes_is_saved_before_the_next_step.md), and after a lost write [the
fence](../refusals/a_marker_never_shows_without_the_data_before_it.md) fails the job's later changes. A job gets a sure answer from
`--token-file`, or from `plait run` around Apptainer.

**A second look** tried to refute that, by reasoning. The mount could kill the process that started it, which would change the exit code. That also skips Apptainer's clean-up, and the mount cannot know
that its parent is Apptainer. It could fail the command's last call instead, but an exit drops the errors of its closes. The claim stands.

**Refuted since.** [A fix is left to try](../../no-fix.md#apptainers-exit-code).

**Test.** The test of this name in `tests/test_known_mount_issues.py`, expected to fail. It plays Apptainer's part, and does not run it.

**Since 0.14.0** what is left is [a limit in the manual](../../limits.md), and `test_under_apptainer_only_the_token_file_tells_of_a_failed_save` asserts that.
