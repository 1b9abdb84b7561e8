# A rename took a write without the `chmod` before it

**Found by.** an independent test of renames.

**How it showed.** A job made a file private and then wrote a secret, while its directory was renamed. The renamed file had the
secret and the old mode. Release 0.4.0 drops both.

**Cause.** A renamer repeated the writes that it had missed, but a late file has no trace of a missed change of attributes.

**Fix.** A renamer [repeats nothing](a_closed_write_goes_to_the_new_name.md), so the renamed file has a prefix of each writer's changes.

**Test.** The case of this name, with its variant `append`.
