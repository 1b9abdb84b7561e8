# Two threads of one session both created a name

**How it showed.** `test_one_of_many_creators_wins` had two winners, once, on a loaded machine. No release had the bug.

**Cause.** By reading. When claims came to take several locks, the look for the name began just before the request for its lock, where it had begun just
after. A thread that was descheduled between the two looked before its sibling's write was acknowledged, and asked after the sibling's release.
A grant names only other sessions' writes, so nothing made it look again.

**Fix.** The request comes first again. A claim also looks again if its own session has moved a directory meanwhile.

**Test.** That test. A pause of 20 ms between the two steps makes it fail in the wrong order, and not in the right one.
