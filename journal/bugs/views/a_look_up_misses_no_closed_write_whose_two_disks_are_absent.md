# A look-up misses a closed write whose two disks are absent

**Open.**

**How it shows.** A site of five loses power just after a file is closed, before that is published. The three nodes without a copy come back. A mount's look-up then says that the file does not exist, against close-to-open.
It shows once either node returns, and nobody can create its name meanwhile.

**Cause.** The name's panel has forgotten the close. After a restart its voters wait only for a roundup that does without a minority that is down.

**Options.** Neither was built. The three disks are the same whether or not there was such a write, so without more on disk the only right answer is to refuse.

| Option | Cost |
| --- | --- |
| Every look-up waits for a proof, as a creation does (`Tellers::Proven`). | No mount can read any file while those nodes are absent. |
| The panel stores each announcement. | A sync on a majority for each `close`. |

**Test.** The test of this name in the simulator, which is expected to fail.
