# A merging copy replaced a file with a link that reached it through another

**Found by.** An independent test of the clients.

**How it showed.** With `stage/x -> ../latest/x` and `latest -> run7`, `cp -r stage run7` exited 0 and left a loop in the file's
place.

**Cause.** The check resolved the link's text by itself, and only from the new place.

**Fix.** The link is followed as a read would follow it, from its new place and from its old one. Only a link that replaces a
regular file pays for the look-ups. Links that reach the file only through each other, once both are copied, are not noticed
unless the source is in the same container.

**Test.** The case of this name.
