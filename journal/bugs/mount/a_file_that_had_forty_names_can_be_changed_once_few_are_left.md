# A file that once had 34 names can never be changed again

**How it showed.** After five weeks of `rsync --link-dest`, `chmod` gave `EMLINK` for a file with seven names.

**Cause.** A name lists 32 others and counts the rest. A removal tells nobody, so the count never fell unless one mount had removed every name.

**Fix.** Before it refuses a file of which it finds few names, a writer lists the container under the claim of all links, and gives every such file fresh lists.
To count removals down instead would miss plain deletes, other sites' and those that are already stored. A mount remembers 34 names of each file that still has too many, and refuses those without another listing.

**Test.** `tests/test_link_counts.py`.
