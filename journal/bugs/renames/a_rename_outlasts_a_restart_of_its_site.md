# A rename failed when its site restarted

**How it showed.** A rename in a mount failed with `EIO`, three times in five restarts. Python's rename of a directory had once raised
`ExpiredError` though it took effect.

**Cause.** Claims are votes in memory. A restart ends them, so the rename was refused when it was sent again, or its release failed
after it had been acknowledged. An earlier node may have stored a refused rename, so the session then failed all its queued writes, or ended.

**Fix.** The session drops only the refused rename, and reports a lost lock, also where the node had said "expired". The rename claims
again and looks: it is done if the target began with its key, and is made again if the source is still the same file. Should the first
record show after all, both move the same files to the same paths. If neither holds, it fails as unavailable, which says that it may have
taken effect. An acknowledged rename has passed its panels, so a failed release no longer fails it.

**Test.** The case of this name.
