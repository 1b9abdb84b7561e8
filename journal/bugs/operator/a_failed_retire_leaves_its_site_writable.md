# A `retire` that failed at its last step left its site closed

**Found by.** An independent test of the operator's commands.

**How it showed.** An operator who reached only their own site retired it. The command closed the site, made its proof and then
failed, and every write there failed from then on.

**Cause.** The last change goes only to the sites that stay, and none had answered. Only a failed proof opened the site again.

**Fix.** `retire` checks that it can deliver the last change before it closes anything, and no change is written to the directory
that has nobody to take it. A site that stays and falls silent during the command still leaves the other closed, until `apply`.

**Test.** The case of this name.
