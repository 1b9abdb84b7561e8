# `retire` does not check a site where only a minority has started

**Found by.** an independent test of the operator's commands.

**How it showed.** A site that was cut off lost power, and a minority of its nodes came back. `retire` succeeded without
`--force`, and all 50 published files were gone.

**Cause.** A node that runs but opens no session counted as silent, and a silent site is retired unchecked.

**Fix.** Before it takes a site for silent, the command dials each of its nodes, and refuses if one completes the handshake. That
adds up to 10 s for machines that drop packets.

**Test.** The case of this name.
