# Ctrl-C of `retire` stopped a site's writes while `health` passed

**Found by.** An independent test of the operator's commands.

**How it showed.** For a minute after Ctrl-C, each write at the site failed, and `health` exited 0.

**Cause.** Only a refusal lifted the pause, and no report had it.

**Fix.** The site is [closed](../../witnesses.md#inventories) only after a first check has passed. A signal opens it again, and
`health` fails while it is closed.

**Test.** The case of this name.
