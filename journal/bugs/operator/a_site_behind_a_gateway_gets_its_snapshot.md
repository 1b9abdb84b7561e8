# `declare-lost` overlooked what a site behind a gateway showed

**Found by** an independent test of the operator's tools.

**How it showed.** The operator's site lagged, and its snapshot lacked a flushed log that only the other survivor had. The declaration then replaced the log.

**Cause.** A snapshot takes a session, and a gateway carries none. Nothing compared the sites.

**Fix.** The command refuses until a site that takes a snapshot has all that the other shows.

**Cost.** The operator waits for that, or runs the command at the other site.

**Test.** The case of this name.
