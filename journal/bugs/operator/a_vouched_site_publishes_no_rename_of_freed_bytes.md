# A vouched site can publish a rename of freed bytes

**Open.** **Found by** the simulator, at seed 5036198.

**How it shows.** A site is restored, cut off and vouched for. It renames a file whose bytes are freed everywhere, and its cut takes the rename.

**Cause.** Only partly traced. The cut is hollow. The oracle may ask more here than a vouched site can know.

**Fix.** None was tried.

**Test.** The test of this name in the simulator, expected to fail. It replays the seed.
