# A follower got a log's lines twice if a put had begun the log

**Found by** a script of the simulation, once the oracle counted how often each append is given.

**How it showed.** One site puts a log and appends to it. A cut-off site appends at that path and renames its own file away. When the two meet, the first site's follower gets the other's line, and then all of its own log again.

**Cause.** The follower starts over, since a rename has taken writes that it never had. [It was spared repeats](../clients/a_follow_gives_once_a_line_that_a_rotation_left_behind.md) only if all that it had of the present file were appends.

**Fix.** It is spared them if it had any append of that file, and each of the file's writes only extends it. A file with no append still comes again whole, since it may be a status file, whose last version must be the last item.

**Cost.** A program that clears its copy at a restart now lacks the put's bytes too.

**Test.** `watching::nor_one_of_a_log_that_began_with_a_put_and_outlasts_a_rotation` in the simulation.
