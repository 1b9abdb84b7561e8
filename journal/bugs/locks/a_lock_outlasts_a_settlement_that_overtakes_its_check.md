# A lock was never granted again after its holder's node died

**Found by** the simulator, when other changes had shifted its timing.

**How it showed.** A rival was told to try again for as long as that node stayed down.

**Cause.** A voter that could not vote yet queued the check of a write, and dropped the word that the write had settled.

**Fix.** It keeps that word, and applies it after the queue.

**Test.** `the_next_holder_sees_the_unpublished_write_of_one_that_died_with_its_node` in the simulator.
