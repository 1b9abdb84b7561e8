# An empty site waited for good beside one that served

**Found by** the simulator (seeds 40000135, 40000140 and others at `149a178b`).

**How it showed.** A third site was gone. Of two new or wiped sites, one had heard it in time or was vouched for, and served. The other gave no views until an operator acted.

**Cause.** Each site was asked once. Its answer that it was empty stood after it had caught up.

**Fix.** A site that has only empty sites' answers asks anew when one of those sends a published cut.

**A failed attempt** repeated the same question. After 2 s that got [the answer for other releases](../operator/an_empty_site_passed_for_caught_up.md), so two wiped sites denied flushed files. The failing seeds all passed with it, and only the scripted tests showed the mistake.

**Test.** `wiped::an_empty_site_goes_on_once_the_empty_one_that_answered_it_has_caught_up`. The seeds pass on their own commit if the fix acts only after they are stuck.
