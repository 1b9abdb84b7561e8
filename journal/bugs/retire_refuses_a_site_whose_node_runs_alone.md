# `retire` does not check a site where only a minority has started

**Found by.** an independent test of the operator's commands.

**How it showed.** A site that was cut off lost power, and a minority of its nodes came back. `retire` succeeded without
`--force`, and all 50 published files were gone.

**Cause.** A node that runs but opens no session counts as silent, and a silent site is retired unchecked.

**Fix.** None yet. Left to try: refuse if any node took the connection.

**Test.** The case of this name, which is expected to fail.
