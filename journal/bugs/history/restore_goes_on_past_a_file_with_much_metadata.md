# One file with much metadata stopped a restore

**Found by.** an independent test of history.

**How it showed.** A file had gathered 90 kB of metadata in three calls. Every restore failed there, and most of the tree never came back.

**Cause.** One put carries 64 KiB of it, and a file may gather 1 MiB. Copies between containers had the same flaw.

**Fix.** Both now send such a file in the parts that a rename uses, which count only together. A directory's metadata goes in several records.

**Cost.** None.

**Test.** The case of this name, and `test_gathered_metadata_is_restored_and_copied`.
