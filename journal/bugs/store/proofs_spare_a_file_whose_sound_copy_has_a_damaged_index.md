# `declare-lost` and `retire` destroyed a file whose sound copy was in a batch with a damaged index

**Found by.** An independent test of the operator's commands.

**How it showed.** One disk had a flipped bit in the file, and the other in the batch's index or header. The file was readable,
and both commands took it without `--force`.

**Cause.** A batch without a sound outline gave no remnant, and was not reported as a scrap.

**Fix.** The other holder's remnant supplies the outline, so the copies mend each other. What has no outline counts as a scrap.
That alone still failed the case: until its next sweep, a node went on calling the mended bytes gone. So saved bytes count as
scraps too, and `retire` believes no `gone` that a scrap may contradict. Declaring a batch lost whose index is damaged on every
disk now takes `--force`.

**Test.** The case of this name.
