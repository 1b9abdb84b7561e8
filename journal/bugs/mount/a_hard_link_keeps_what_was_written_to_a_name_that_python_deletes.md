# A hard link loses a write when Python deletes the name that has it

**How it showed.** A closed append had crossed a link at another site, so only the first name had it. Python deleted that name, and the other never got the line.
S3's delete does the same.

**Cause.** Only a mount catches the other names up before it removes or replaces one.

**Fix.** Open. Remove the names of a hard link in a mount.

**Test.** The case of this name, expected to fail.
