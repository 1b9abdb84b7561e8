# An exclusive creation replaced a file that Python had just renamed there

**How it showed.** Both calls succeeded, and the renamed file was gone in 45 of 100 races.

**Cause.** The mount and the client each had a rename of their own, and the client's claimed only the source of a file. It also went on
without its claim if the panel was silent for 2 s.

**Fix.** There is one rename, `Rename` in the client. It claims both names, and never goes on without its claim.

**Test.** The case of this name.
