# Another mount's `cp -al` failed the writer of a linked file

**Found by.** An independent test of the fixes for hard links.

**How it showed.** A job appended to a log that had a hard link in its own mount. Another mount linked it too, and the job's next
writes failed with `ESTALE`.

**Cause.** `link` wrote an empty change of attributes to its source, to move the ctime. `Inodes::observe` takes any other writer's
record for the names [becoming two files](an_append_through_an_open_hard_link_reaches_the_name_that_was_opened.md).

**Fix.** `link` writes nothing to its source. The ctime moves in the mount that made the link, as the count of links does. To pass
over such a record would not do: after writes of its own, a mount cannot tell from a `stat` that another's changed nothing.

**Test.** The case of this name.
