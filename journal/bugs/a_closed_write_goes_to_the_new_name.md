# A write at an offset that is closed during a rename stays in a late file

**Found by.** an independent test of renames.

**How it showed.** At one healthy site a job updated a header and closed the file while its directory was renamed. The renamed
file lacked the update.

**Cause.** A renamer repeats only the appends that it missed, since it [cannot see a missed
truncation](a_rename_does_not_mix_two_versions_of_a_file.md).

**Fix.** None yet. Left to try: keep truncations in the late file too, and repeat all its records in their order.

**Test.** The case of this name, which is expected to fail.
