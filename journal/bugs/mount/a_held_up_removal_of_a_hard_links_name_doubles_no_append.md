# A held-up removal of a hard link's name doubles an append

**Found by.** An independent test of hard links.

**How it showed.** At one site, a program had `a` open when another mount linked it as `b`, and then appended `two`. A third mount stood still for over 10 s while it removed `a`, and the program closed the file meanwhile.
Both calls succeeded, and `b` had `two` twice. That happened to about half of 12 files in each round.

**The promise.** [A change through a mount reaches all names](../../../docs/mount.md#hard-links), with the same bytes. Nobody wrote the line twice.

**Cause.** `level_for_removal` appends the pieces that `b` lacks in its view. Only the claim of the links keeps others from adding them too, and the append does not depend on that claim.
Once it has expired, the `close` catches `b` up, and the remover's append follows. The overwrite that a removal made before `3e8fbdeb` could be repeated.

**Fix.** The append names the claim of the links, so a node refuses it once that is lost. The remover then claims them once more, and looks again.

**Cost.** The node asks the claim's voters before it takes that append. Only the removal of a name whose link lags pays for it. It was not timed.

**Test.** The case of this name.
