# The oracle blamed a declaration for what a lost disk had taken

**Found by.** the simulator.

**How it showed.** It said that `declare-lost` had taken a flushed put. The site that kept one copy of remote data had freed that
put for a rename over it, and had then lost the disk with the renamed bytes. The writer's site was destroyed too.

**Cause.** The oracle first let the put count again, as the product does once the rename is lost, and then asked whether the
declaration had taken it. The product was right.

**Fix.** It asks first. Whether a site may free a write for its replacement is still checked when it does so.

**Test.** The seeds in `crates/sim/tests/sim/seeds.rs`, as long as one of them draws that history.
