# A forwarded truncation erases later writes

**How it showed.** In a partition one site emptied a log. Two seconds later the other appended to it, and renamed its directory. After the heal the log was empty. An older overwrite likewise beat a newer one.

**Cause.** A plain file's first rename lists no writes, and no rename lists over 4,096. So a resent write applied on top of later ones.

**Fix.** A departure names the last change that its put has and does not list. An earlier truncation, overwrite or change of attributes is not forwarded across it, on any later rename either. It stays in its late file, with all that is there, and a writer at offsets gets `ESTALE`.
To list the writes at every rename would put it in its place, but costs a read for each file of a directory, and still ends at 4,096.

**Test.** The case of this name.
