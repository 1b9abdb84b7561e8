# A restored node did not outlast a power cut

**Found by** an independent test of the promises, on file systems that lose their unsynced pages.

**How it showed.** Two nodes got a backup by `cp -a`, passed `health --strict`, acknowledged a write and lost power. Neither started again: "its file identity is damaged".

**Cause.** A start synced only the files that an earlier process could have left unsynced. After a restore that is all of them: the identity, and by reading also the segments and packs, which the site counted as copies.

**Fix.** A node syncs its whole data directory at a start, unless that is marked as the original (`store/original.rs`). `syncfs` would be one call, but would wait for every other program's dirty pages.

**Test.** `test_a_node_syncs_every_file_of_a_restored_directory` traces the syncs.
