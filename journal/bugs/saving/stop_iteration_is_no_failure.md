# A `StopIteration` through `with` lost the write in silence

**Found by** an independent test of the Python package.

**How it showed.** The program caught it outside the block. The old file stayed, with no error.

**Cause.** The loss was noted on an exception that programs take for success.

**Fix.** It becomes a `plait.Error`, as `GeneratorExit` does. Saving would be a guess: `next` on an input that is too short raises
the same.

**Test.** The case of this name.
