# The console did not lead to what a change had removed

**Found by.** an independent test of the console.

**How it showed.** A replaced file's only link had expired. After a folder of 600 files was deleted, its history had 500 rows and no link.

**Cause.** Links went only to the time of a write, which may lie before history's start. Deletes had none, and there was one page.

**Fix.** Each change also leads to the nanosecond before it, if the path had a file then. History has pages, and a missing file's page leads to its history.

**Cost.** None.

**Test.** The case of this name, and `test_every_file_of_a_deleted_folder_can_be_downloaded`.
