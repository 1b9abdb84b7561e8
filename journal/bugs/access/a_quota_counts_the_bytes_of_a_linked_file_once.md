# A quota counts each name of a hard link

**How it showed.** An engine that staged one input for eight jobs by links used nine times its size of the quota, and the links failed with `EDQUOT`.

**Cause.** Each shard summed the sizes of its names, and a node charged a link as a copy.

**Fix.** A shard gives a hash of the pieces of each linked name, and the count takes each hash once. A file's identity would be cheaper to compare, but its writer can forge that.
A node charges nothing for a link's bytes, and a write to several names once. Each name still counts as a file, since it takes rows in the index.

**Test.** `tests/test_link_counts.py`.
