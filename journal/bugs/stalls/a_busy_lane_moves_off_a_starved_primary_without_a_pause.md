# A starved node went on keeping a lane that had moved

**Found by.** An existing script of the simulator, once other changes had moved its trace.

**How it showed.** Seven seconds after it began to starve, a node still stored a busy lane beside its successor.

**Cause.** A successor asks the old primary to stay for 2 s more whenever that one is ahead. Two streams at one speed overtake each other now and then, so that had no end.

**Fix.** It stops asking once its own stream has brought something first. Two guesses failed before that: leaving an avoided stand-in, and ending the hand-over at the successor's first seal.

**Cost.** None measured.

**Test.** The script of this name.
