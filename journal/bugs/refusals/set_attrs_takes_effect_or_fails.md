# `set_attrs` succeeded and changed nothing

**Found by** an independent test of the Python client.

**How it showed.** A directory that existed through its files kept mode 755. Near 1 MiB of metadata, a longer value was dropped,
and took the old one with it.

**Cause.** The index ignores attributes for a path without a record, and drops values that do not fit. The call checked neither.

**Fix.** It gives an implicit directory its record first, and refuses metadata that would not fit what it sees. Writers who pass
the limit together, unseen by each other, can still lose a value.

**Test.** `tests/faults/refusals/set_attrs_takes_effect_or_fails.py`.
