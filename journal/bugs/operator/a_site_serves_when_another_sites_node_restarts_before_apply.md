# A restart between `grow` and `apply` can stop a site

**Found by.** An independent test of the fixes.

**How it showed.** `grow` added five nodes to three, and none ran. A node of another site restarted from the deployment directory,
and the first site gave no views.

**Cause.** `grow` rewrote the old nodes' `topology.toml` too, and only a newcomer's is held back.

**Fix.** `grow` leaves a node's file alone if a site that it lists has grown, and `apply` writes it. A refusal by the other nodes would not do:
after a power cut all of them have that file, and a restored node must believe it. Cost: if the operator skips `apply`, the old nodes'
folders stay a version behind until the next change or `pull`, though the nodes themselves store the new one.

**Test.** The case of this name, also with `own`.
