# `declare-lost` and `retire` overlook the sound parts of damaged files

**Found by.** an independent test of the operator's commands.

**How it showed.** With one flipped bit in each copy of a batch, its 100 files were readable. Without `--force`, `declare-lost`
then took all of them, and `retire` 94.

**Cause.** An inventory lists only whole batches.

**Fix.** None yet. Left to try: list what the damaged files still serve.

**Test.** The case of this name, which is expected to fail.
