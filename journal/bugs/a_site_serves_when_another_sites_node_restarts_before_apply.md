# A restart between `grow` and `apply` can stop a site

**Found by.** An independent test of the fixes.

**How it showed.** `grow` added five nodes to three, and none ran. A node of another site restarted from the deployment directory,
and the first site gave no views.

**Cause.** By reading: `grow` rewrites the old nodes' `topology.toml` too, and only a newcomer's is held back.

**Fix.** None yet.

**Test.** The case of this name, which is expected to fail.
