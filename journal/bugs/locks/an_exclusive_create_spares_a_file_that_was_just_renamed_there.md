# An exclusive creation replaced a file that another mount had just saved

**Found by.** An independent test of the mount.

**How it showed.** One mount ran `mv tmp x` while another made `x` exclusively, within 4 ms. Of 150 renamed files, `O_EXCL` replaced 25,
`link` 55 and `RENAME_NOREPLACE` 77. `O_EXCL` also erased files that `>> x` had made and closed.

**Cause.** A file's rename and a plain `O_CREAT` did not claim the name that they made. The exclusive creator found it free, and its put sorted above.

**Fix.** Every rename in a mount claims its target. A plain creation is announced before `open` returns, and the `close` after its writes waits for
the claim of the name: either the exclusive creator gets `EEXIST`, or the writes are kept, or their `close` fails. Other interfaces' puts and renames of files
are plain writes to their targets, and still ask nobody.

**Cost.** A round trip within the site for each rename of a file. If a mount dies in one, the next to make that name waits up to 10 s.

**Test.** The case of this name in `tests/faults/locks`. As first written, its last check had the exclusive creator write at offset 0,
which may cover the other's append on a local disk too. That creator now appends.
