# `mkdir` undid changes to a directory that was there

**Found by** an independent test of the Python package.

**How it showed.** A directory lost the mode 700 and the key that another session had just given it.

**Cause.** `Session.mkdir` put the directory again, with the attributes that it saw.

**Fix.** It writes nothing for a directory that has a record, and only sets the mode if one is given.

**Test.** The case of this name, with its variant `site`.
