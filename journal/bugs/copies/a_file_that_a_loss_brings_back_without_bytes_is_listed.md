# A declared loss brought back a file without bytes, and nothing listed it

**Found by** an independent test of the operator's tools.

**How it showed.** A file was replaced, and its first version freed. Both disks with the replacement were lost, and that was declared. Reads of the
file then timed out for good, while the site was "caught up" and `health --strict` passed.

**Cause.** A loss uncovers older records, and holders checked their thinned copies again only for newer ones. So none noticed that it lacked named bytes.

**Fix.** A new loss in the topology, also in the file that it starts with, puts a node's thinned copies in doubt, as a revived snapshot does. A replica answers a sweep only if it knows as many losses as
the holder. The status then lists the bytes, and after a second declaration the file fails as lost.

**Cost.** After a declaration, flushes wait until the holders have swept all that they keep below the floor.

**Test.** `tests/faults/copies/a_file_that_a_loss_brings_back_without_bytes_is_listed.py`, and the simulator's test of that name.
