# Two restores at once each said that the files of the other had changed

**Found by.** an independent test of restores and copies.

**How it showed.** `restore` says how many changed files it kept. Two restores of one removed tree at one site said that they kept thousands "that have changed since", and advised `--overwrite`. No file had changed. It failed in 3 of 3 runs, and passed in 2 of 2 without the trigger. 0.12.0 passes.

**Cause.** Only the first look compares attributes and bytes. Under the claim, `admits` counts any file at the path as changed.

**Fix.** The look under the claim compares attributes and bytes too.

**Cost.** None.

**Test.** The case of this name.
