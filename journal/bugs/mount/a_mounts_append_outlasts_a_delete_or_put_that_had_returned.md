# A mount's closed append vanished after a write that had returned

**Found by.** The test of pairs, in one run of four.

**How it showed.** Python's `put` or `delete` returned. A mount at that site then opened the name, appended and closed with no error, and 95 to 100 of 100 appends were void. fsspec's mode `"ab"` failed with `ESTALE`.

**Cause.** The open went by the published cut, so the append named a file that the returned write had already ended.

**Fix.** An open for writing, and every claim that looks at a name, [asks the site about that name](../../one-present.md).

**Test.** The case of this name, and `no_pair_of_writes_destroys_what_neither_replaces`, whose calls in turn now have nothing between them.
