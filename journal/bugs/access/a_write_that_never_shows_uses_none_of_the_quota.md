# A write that never shows used up the quota at its node

**Found by** the simulator (seed 1000303701 at `d43f68d`).

**How it showed.** A site that waited took writes from a revoked user. After all had healed, their node refused a write that
fitted: it counted 133 bytes where the site had 65.

**Cause.** A node charges for a write until a count includes it, and no count includes one that is withheld.

**Fix.** A charge names its writer. It also goes once a count has passed its place in the lane, if a revocation that is for good
withholds it.

**Test.** The test of this name in the simulator.
