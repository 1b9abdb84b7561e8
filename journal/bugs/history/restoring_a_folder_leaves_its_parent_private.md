# A restored folder's private parent came back open to all

**Found by.** a test modelled on reports about backup tools.

**How it showed.** A parent of mode 700 had 755 after one folder in it was restored.

**Cause.** Nothing above the path was restored, so the parent existed only through its files.

**Fix.** If the top is missing, the lost records of the directories above it come first. Within the tree too, a directory is written before its files.

**Cost.** None.

**Test.** The case of this name.
