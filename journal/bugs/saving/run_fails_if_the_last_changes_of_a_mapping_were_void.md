# `plait run` exited with 0 though a mapping's bytes were void

**Found by** an independent test of the mount.

**How it showed.** A job mapped a file and closed the descriptor. Another mount replaced the file, and the job then filled the mapping.

**Cause.** Only `close` and `fsync` asked whether the file was still there, and neither followed.

**Fix.** [The write-back is synced](a_file_written_through_a_mapping_is_whole_once_its_program_has_ended.md), which asks.

**Test.** The case of this name.
