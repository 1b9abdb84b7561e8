# A copy to /dev/stdout replaced the job's log

**Found by** an independent test of the copy commands.

**How it showed.** With the output redirected to a file, that file held only the copy, and all later output was lost.

**Cause.** The link was resolved to the log's path, and the copy was renamed over that.

**Fix.** A link in `/proc` stands for an open file, which is written through. The process's own descriptor is duplicated, so that
later output follows the copy also after `>`.

**Test.** The case of this name, and `test_a_copy_to_standard_output_keeps_its_place_in_a_log`.
