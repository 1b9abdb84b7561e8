# An early session passed its quota without limit

**Found by.** An independent test of the core.

**How it showed.** A session whose writes were held back put 5,000 files under a quota of 1,000.

**Cause.** A count told the home node how far each lane went, and it dropped all charges below that. The count's cut had left out
the held-back logs.

**Fix.** A count says how far it takes each log, and a charge stays until a count has it. The message grows by the held-back logs
of the receiver's lanes. The charges are in memory, so a restart of the home node during the backlog gives that room again.

**Test.** The case of this name.
