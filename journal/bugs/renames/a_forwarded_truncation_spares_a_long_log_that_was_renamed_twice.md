# A forwarded truncation erases the start of a long log

**How it showed.** One site emptied a log. Unaware of that, another renamed it, appended 4,480 lines and renamed it again. Only the last 4,096 lines stayed. 0.13.0 kept all.

**Cause.** A rename's put lists 4,096 writes, and has the others in its base. A resent truncation applies after the base, whatever its key.

**Fix.** Each departure names the last change that its put does not list. A late write that could undo that, at any rename on its way, stays in its late file.

**Test.** The case of this name.
