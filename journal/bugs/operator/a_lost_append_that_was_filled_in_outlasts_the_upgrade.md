# An upgrade from before 0.5.0 misplaces a write at an offset that repaired a loss

**Found by.** A developer, by comparing the rules for lost bytes with those of 0.3.0.

**How it shows.** A log has three appends, and the bytes of the second are declared lost. Under 0.3.0 or 0.4.0 a user writes them again at their offset. After the upgrade that
write lies over the third.

**Cause.** Since 0.5.0 a lost append adds no bytes, and a put with lost bytes replaces no file. By reading, the second rule changes three more histories:

- A write at an offset, an append or a shortening that went by path to such a put lands in the file before it.
- A patch through a mount at the site that lost the bytes is void, unless the file was emptied.
- A partly lost file that was renamed over another yields to that one.

The other rules for lost bytes change no bytes that could be read and flushed. A lost overwrite failed, and now shows what was under it. Renames of those releases list no freight, and stand.

**Attempt.** [Writes that name their file](a_file_that_was_repaired_after_a_loss_outlasts_the_upgrade.md) now decide. These do not: under 0.5.0 the same records and the same topology
mean that the user overwrote the third append. Only the version of a data directory tells the two apart, and only until its first upgrade. A new or emptied node has none, so replicas
would differ. Left to try: have the operator state the release in the topology.

**Outcome.** A node [names such files and asks](../../upgrade-confirmation.md) before it upgrades.

**Test.** `an_upgrade_names_a_lost_append_that_was_filled_in` in the index.
