# Another mount's `cp -al` fails the writer of a linked file

**Found by.** An independent test of the fixes for hard links.

**How it showed.** A job appended to a log that had a hard link in its own mount. Another mount linked it too, and the job's next
writes failed with `ESTALE`.

**Cause.** `link` writes an empty change of attributes to its source. `Inodes::observe` takes any other writer's record for the
names [becoming two files](an_append_through_an_open_hard_link_reaches_the_name_that_was_opened.md).

**Fix.** None yet. Left to try: pass over a record that changes nothing.

**Test.** The case of this name, which is expected to fail.
