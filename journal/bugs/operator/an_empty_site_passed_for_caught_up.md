# An empty site's answer passed for that of a caught-up one

**Found by** a failed fix of [another bug](../stalls/an_empty_site_waited_beside_one_that_served.md), and then shown in the simulator.

**How it showed.** Two sites were empty, a third was silent, and one's answers were lost for over 2 s. The asker then served. Had the two been wiped, it would have denied flushed files.

**Cause.** A site that repeats a question for 2 s was taken to run another release. The answer that every release reads does not say how far its teller has got, and counts as caught up.

**Fix.** An empty site does not send that form to one whose digests it gets, since those prove the same wire version.

**What is left.** An empty site still passes for caught up if it does run another release, or gets the asker's questions for 2 s and none of its digests.

**Test.** `wiped::an_empty_site_whose_answers_are_lost_for_a_while_does_not_pass_for_caught_up`.
