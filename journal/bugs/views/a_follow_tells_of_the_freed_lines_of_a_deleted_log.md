# A follower missed a log's last lines without an error

**Found by** a developer, while fixing [a slow follower's lines](../stalls/a_slow_follower_gets_lines_that_were_rotated_just_now.md).

**How it showed.** A log got a line and was deleted or replaced, and its follower was unread for over a window. It then started over as if it
had missed nothing. One that had given no byte yet did so after a rename too.

**Cause.** Once the records are pruned, a put or a delete looks the same with or without earlier appends, and the index guessed that there were none.
For a rename it went by times, which miss a late append. The client dropped the error if it had given nothing.

**Fix.** The follow fails once as expired whenever the floor that has pruned the index has a put, delete or rename of the path that the follower's cut lacks.

**Cost.** A follower that was unread for over a window after such a record also fails if it has missed nothing, even if the put made the file
for which it waited. `an_idle_follow_holds_no_floor_and_gives_each_append_once` had forbidden that, and now expects the one error. Telling the
two apart would take a trace of each pruned log in the tombstone.

**Test.** In the simulator, the test of this name, `a_follow_tells_of_the_freed_lines_of_a_replaced_log` and
`a_follow_that_has_given_nothing_tells_of_freed_lines`.
