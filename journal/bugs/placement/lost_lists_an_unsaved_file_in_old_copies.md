# `plait lost` passed over old copies that had only an unsaved file

**Found by.** An independent test of the operator's tools.

**How it showed.** The first job in a placed container failed at a cut-off site, and `plait lost` there had its unsaved file. The site was taken away with `--force`. Its status said `OLD COPIES`, but `plait lost` there failed as "access denied", so no command gave the file. An unsaved file must be kept where `plait lost` finds it, until it is dismissed. It failed in 3 of 3 runs, and in 0 of 1 when the container also had a saved file.

**Cause.** By reading, `LostWrites::misplaced` skips each place where `was_written` is false. That looks at the container's own records, and those of unsaved files lie in a reserved container.

**Fix.** Where the container has no record, it asks for the first page of lost writes before it passes over the place.

**Cost.** A view and a status more for each `plait lost` of a placed container.

**Test.** `tests/faults/placement/lost_lists_an_unsaved_file_in_old_copies.py`.
