# A confirmed append ends in a late file if the renamer is held up

**Found by** an independent test of the core.

**How it showed.** The renamer was stopped for 11 s, and its node could not copy the rename. An append succeeded meanwhile, and the renamed log lacked it.

**Cause.** A writer's test for renames passed over a claim that had run out.

**Fix.** The writer ends such a claim, and waits for its writes [as the next holder does](k57_a_file_that_two_jobs_rename_ends_at_one_path.md), with the same limit.

**Test.** `tests/faults/renames/k56_an_append_during_a_stopped_rename_goes_along.py`.
