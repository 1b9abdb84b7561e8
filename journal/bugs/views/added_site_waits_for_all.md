# A new site served before it had the others' data

**Found by.** An independent test of views.

**How it showed.** On a slow link, or after a short outage or one node's restart, a site that was still filling told new sessions
that a long-flushed file did not exist.

**Cause.** Its wait ended after 2 s without progress. It also ended once a node restarted, since any stored cut counted as data,
and a waiting site stores cuts.

**Fix.** No time-out ends the wait. A disk that was empty marks the cuts that it stores until it has caught up, so it still counts
as empty after a restart. The site waits for the cuts of the answering sites that it still hears, or for all of them if it hears
none. Waiting for every answer was tried first: the simulator found a new site that then stood still because a third had lost
power. Cost: one lane that never arrives keeps a new or wiped site from giving views and confirming flushes, until it is declared
lost or the site is vouched for.

**Test.** `tests/faults/views/added_site_waits_for_all.py`, also with `restart` and `slow`;
`a_new_site_that_hears_another_but_gets_none_of_its_data_takes_writes_and_gives_no_view` in the simulator.
