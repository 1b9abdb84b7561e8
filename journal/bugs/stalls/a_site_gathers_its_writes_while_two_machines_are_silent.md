# `plait flush` and `rmdir` wait while two machines are silent

**Found by** reading.

**How it shows.** One node of five has been dead for long, and a second dies. Calls that need all of the site's acknowledged writes wait, and after 10 s they fail.

**Fix.** None exists while any two machines can acknowledge. The other three get the same messages if those two are alive, cut off together, and have just acknowledged a write.

**Test.** The script of this name in the simulator, which is expected to fail.
