# `declare-lost` overlooked what a site behind a gateway showed

**Found by** an independent test of the operator's tools.

**How it showed.** The operator's site lagged, and its snapshot lacked a flushed log that only the other survivor had. The declaration then replaced the log.

**Cause.** A snapshot takes a session, and a gateway carries none. Nothing compared the sites.

**Fix.** At first the command refused until a site that takes a snapshot had all that the other shows. That site now [names the other's cut](a_site_without_views_gets_its_snapshot.md).

**Test.** The case of this name.
