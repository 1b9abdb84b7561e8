# `--dismiss-all` destroyed other users' unsaved files

**Found by.** A review of the known issues.

**How it showed.** One user tidied up, and the only copy of another's file was gone, with no trace.

**Cause.** A dismissal never looked at the entry's user.

**Fix.** Sessions dismiss only their own user's entries, unless they are an administrator's. The client checks this, against accidents: whoever may write a container can delete its files anyway.

**Cost.** Entries of a user who has left need an administrator.

**Test.** tests/faults/access/k152_a_user_cannot_dismiss_anothers_lost_writes.py
