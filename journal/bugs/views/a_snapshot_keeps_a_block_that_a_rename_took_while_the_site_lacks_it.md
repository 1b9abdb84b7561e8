# A site freed bytes that a snapshot shows, while it counted them as lacked

**Found by** the simulator, before any release had the bug.

**How it showed.** A file was in a snapshot, and then renamed and replaced. After a declared loss, a revision listed its bytes as lacked, and the holders freed them.

**Cause.** A record that a rename took names no bytes that the site lacks (`Descent::covers`). `Judge::consult_snapshots` took that record for wholly shown at the floor, and so never asked the snapshots.

**Fix.** It asks them whenever the path has such a rename.

**Test.** The test of this name in `crates/index/src/tests/reclaim.rs`.
