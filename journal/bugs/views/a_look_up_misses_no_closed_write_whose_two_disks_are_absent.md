# A look-up missed a closed write whose two disks were absent

**How it showed.** A site of five lost power just after a file was closed, before that was published. The three nodes without a copy came back. A mount's look-up then said that the file did not exist.

**Cause.** The name's panel had forgotten the close. After a restart its voters waited only for a roundup that does without a minority that is down.

**Fix.** The three disks are the same whether or not there was such a write, so the look-up is refused. A voter that may have forgotten a close answers no look until a roundup
has heard all machines but one, or an operator vouches. Once the two have been absent for 10 s, the call fails at once and names the command.

| Other options | Cost |
| --- | --- |
| Every look-up waits for a proof, as a creation does. | No mount reads any file while even one node is absent after a power cut. |
| The panel stores each announcement. | A sync on a majority for each `close`. |
| Voters store which nodes' writes have lately been announced. | At a busy site that is all of them. |

So beside one absent machine a look-up still takes the other disks for current.

**Test.** The test of this name in the simulator.
