# `retire` took a healthy small site for a dead one

**Found by.** An independent test of placed containers.

**How it showed.** From a machine that reached only another site, `retire` ended a placed-only site that was a container's only one.

**Cause.** It asked only through the site's zones. None had a site in reach, and no answer passed for a dead site.

**Fix.** The question for leftovers travels as the policy does, and so reaches small sites. A site that answers it must be proved dispensable in every zone. [The design](../../last-copies.md).

**Cost.** Retiring a dead site takes 3 s longer.

**Test.** `tests/faults/placement/retire_refuses_a_small_only_site_behind_gateways.py`.
