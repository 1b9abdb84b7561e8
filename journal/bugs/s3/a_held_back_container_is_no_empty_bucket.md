# A container whose first write was held back was an empty bucket

**How it showed.** `rclone sync` from it emptied a local folder, and exited with 0.

**Cause.** S3 fell back on whether the index has any row of the container, in the view or not. [The commands' fix](../views/a_held_back_container_is_not_empty.md) had left that.

**Fix.** It asks whether the view has a record.

**Test.** The case of this name, which compares every interface with its answers for a container that nobody has written to.
