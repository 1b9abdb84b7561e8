# A vouched site could publish a rename of freed bytes

**Found by** the simulator, at seed 5036198.

**How it showed.** A site was restored from a time when it had a file's record without its bytes. The others had since freed those. It was cut off and vouched for, and published a rename of that file.
The file that this replaced became unreadable at every site.

**Cause.** The site judged the rename by its own floor, which was as old as its disks.

**It was said to have no fix,** since the disks and messages equal those after a power cut, when the rename is sound. They do. But the site need not publish it in either run: no promise covers a rename between a restart and hearing
another site, and this one names bytes that the site cannot even read.

**Fix.** While no cutter has heard another site's bar, a record that names bytes which the site lacks is held back as a late one. Once the bar comes, it shows if the bar allows it, and otherwise if its bytes are found. If they are nowhere,
the status lists it, and its target stays. Renames of files that the site has are published as before.

**Test.** The test of this name in `crates/sim/tests/sim/old_disks/vouched.rs`, and the one after it for a vouch that was right.
