# A plain delete of `a` removes another site's unseen `a/`

**Found by.** A reading of the code.

**How it showed.** In a partition one site put `a/`, and the other then deleted `a`. The folder's key was gone, with its mode and metadata. Files below it would stay.

**Cause.** Both keys are one path. A plain delete is written also where nothing shows, so that it beats an earlier put that is still on its way, and it takes any kind.

**Fix.** Open. Nothing was built. Writing nothing would bring back objects that were put at one site and deleted at another just after. It takes a record that deletes all but directories. Unlike a delete, that does not end a look-up, and over 20 places in the index rely on this for pruning, followers and void writes.

**Test.** The case of this name, expected to fail.
