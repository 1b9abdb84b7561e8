# A rename takes a write without the `chmod` before it

**Found by.** an independent test of renames.

**How it showed.** A job made a file private and then wrote a secret, while its directory was renamed. The renamed file had the
secret and the old mode. Release 0.4.0 drops both.

**Cause.** A renamer repeats the appends that it missed, but a late file has no trace of a missed change of attributes.

**Fix.** Writes at an offset are [no longer repeated](a_rename_does_not_mix_two_versions_of_a_file.md). None yet for appends. Left to try: keep those in the late file too.

**Test.** The case of this name, whose variant `append` is expected to fail.
