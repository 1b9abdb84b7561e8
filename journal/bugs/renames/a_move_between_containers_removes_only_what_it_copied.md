# A move between containers lost the lines that were appended meanwhile

**Found by** an independent test of the Python package.

**How it showed.** Every line that went through an open file during the copy was in neither container.

**Cause.** Removing the copied file voided the later writes through it.

**Fix.** A file that has changed since the copy's view is not removed, so its writer goes on, and the other container has only the
earlier part. That costs one more look-up of the tree. A write that comes between that look and the removal is kept in a late
file, as after any rename.

**Test.** The case of this name.
