# A retired site that was cut off took writes again

**Found by.** An independent test of the operator's commands.

**How it showed.** The operator reached a site that the others could not, and retired it. A minute later it acknowledged writes,
which vanished at the heal.

**Cause.** It hears of its retirement only from the other sites, and its pause ran out.

**Fix.** The site is [closed](../../witnesses.md#inventories) until it hears.

**Test.** The case of this name.
