# A resumed download lost the modes of directories

**Found by** an independent test of the copy commands.

**How it showed.** After Ctrl-C and a repeat, directories of mode 2775 had 2755.

**Cause.** They were made under the umask and got their modes at the end. The repeat took them for the user's own, and kept to
their narrower modes.

**Fix.** A new directory gets its mode and metadata as it is made, with full rights for its owner until the end.

**Test.** The case of this name.
