# A cutter that wakes from a pause sets its site's clock back

**Found by.** An independent test of the core.

**How it shows.** The cutter of a quiet site is paused for 6 s. A put in the 0.3 s after it goes on, also at another node, is dated 6 s early. A read as of 3 s before that put gives its bytes,
so `restore --at` cannot undo it. The file's mtime is as early. All machines' clocks are right. A stamp goes back as far as the newest one that the site shows, so a busy site sees less of this.
Under load, reads as of a time also failed with "some site's clocks ran ahead", in two runs with pauses and right clocks.

**Promise.** "Times are when a write was made, by the clocks of its site" (docs/history.md). By reading, such a put also loses to a concurrent one with an earlier clock, against docs/concepts.md.

**Cause.** `Roster::clock` ages each node's last reading from `heard`, and `Roster::overslept` moves `heard` on by the length of the pause. So the cutter's next poll has the time at which the pause began.
`Voter::polled` takes that as the site's clock, and `Session::heard_clock` follows it back.
No poll corrects that for 0.4 s, since both cutters give way in `Election::polled`: the woken one is humble, and its successor is outranked.

**Fix.** A reading ages from when it really came. After a long pause the cutter leaves out the answers to earlier polls, which may have queued all along. Nodes keep the site's clock as they had it until most have answered anew.

**Cost.** None.

**Test.** The case of this name. A script for the simulation did not show it.
