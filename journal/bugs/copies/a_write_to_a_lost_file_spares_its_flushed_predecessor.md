# After a site's loss, a write to its lost file lands in the flushed one before it

**Found by.** An independent test of a site's loss.

**How it showed.** A flushed file was replaced by a large one, which a mount then patched or truncated. The site was lost with the
large write on its way. After `declare-lost` the flushed file had the new header on the old body, or was cut short, with no error.

**Cause.** The mount's write names the lost put as its file's beginning. `Shape::admits` takes any file that began earlier for the
same one, which is the rule for files begun side by side.

**Fix.** Once anything is lost, a change through an open file looks for the record that it names as its beginning. If that is missing or a
hollow put, the change is void in any file that began earlier. This replaces the special case for the later parts of a long rename. After a
declared loss, folding a history takes one more look-up for each beginning.

**Test.** The case of this name, also with `truncate`; `a_change_to_a_lost_file_spares_the_one_before_it` in the index.
