# A directory's rename that waited stalled the whole mount

**How it showed.** With a node absent after a power cut, reads and writes of unrelated files waited 29 s.

**Cause.** A rename, a link and the removal of an open file held one lock for the whole mount while they asked the site.

**Fix.** Calls pin the paths that they use, and a change of name excludes only the pins at and below its names. The round trips that
calls made beforehand, so as not to wait with the old lock held, are gone.

**Test.** The case of this name, and a unit test in `pins.rs`.
