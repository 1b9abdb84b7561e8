# A plain delete of `a` removes another site's unseen `a/`

**Found by.** A reading of the code.

**How it showed.** In a partition one site put `a/`, and the other then deleted `a`. The folder's key was gone, with its mode and metadata. Files below it would stay.

**Cause.** Both keys are one path. A plain delete is written also where nothing shows, so that it beats an earlier put that is still on its way, and it takes any kind.

**Fix.** The delete writes a new record, `DeleteFile`. It acts as a delete everywhere, but a look-up goes on below it while it meets only a directory's records, and applies those.
Writing nothing would bring back objects that were put at one site and deleted at another just after.

**Cost.** The last write below the record decides whether a directory is left. So sweeps free the bytes but keep the rows from the last put upwards, as under a rewrite: for an object, one more row than after a delete.
`plait history` shows the delete also where it spared a directory.

**Test.** The case of this name. The index's random tests compare the record with their reference, and `a_delete_of_a_file_frees_its_bytes_and_spares_only_a_later_directory` prunes under it.
