# A new cutter believed a note that a snapshot had brought back

**How it showed.** In the simulation, a node went back to a snapshot from an earlier absence of a dead node. The site rightly gave no token, until its cutter restarted. Then a token lacked an acknowledged write.

**Cause.** Every node remembered the notes, but only the cutter's memory was asked.

**Fix.** The roundup names the notes on which it relies, and a node that has seen one of them erased does not answer.
[What no node has seen cannot be caught](../../restarts-beside-a-dead-node.md#no-rule-catches-the-rest).

**Test.** `absent::dead::no_old_disk_excuses_a_dead_node` in the simulator. [Exclusions](../../dead-machines.md) have since replaced those notes.
