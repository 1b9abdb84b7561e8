# A renamed database rolls back its commits

**How it showed.** A SQLite database's home was cut off during a transaction, and committed it and three more. Another site renamed the directory meanwhile.
After the heal the database had none of the four rows, with no error and no late file. 0.13.0 kept their pages in a late file.

**Cause.** The rename takes the journal along. The late writes to both files are forwarded, but the journal's removal goes by path, and is not. So the next program finds a hot journal, and rolls back.

**Fix.** Open. Rename a database's directory at its home. Forwarding the removal too has not been tried, nor has leaving a journal's writes late.

**Test.** The case of this name, expected to fail.
