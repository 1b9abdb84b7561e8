# A true vouch ended a session at a full site

**Found by** the simulation (seed 22000526 at `8f54e800`). No release had it.

**How it showed.** A site that lacked some bytes lost power while it was cut off, and was rightly vouched for. A session there then ended, as if the disks were lost.

**Cause.** `63af192e` set a vouched cut aside if the site lacked any of its bytes. The site took the same writes again, but under new names, and a session knows its views by name.

**Fix.** [The cut stays](../../one-gate-for-catching-up.md) unless the disks lack its batches too (`4847c717`).

**Cost.** None.

**Test.** `old_disks::vouched::a_session_goes_on_at_a_full_site_that_loses_power_and_is_rightly_vouched_for` in the simulation. It fails as the seed did with the planted bug `set-aside-a-vouched-full-sites-cut`.
A first script passed even so: the partition delivered old digests when it healed, and the other site then brought the names back.
