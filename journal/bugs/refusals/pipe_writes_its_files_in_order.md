# `pipe` stored a marker before its data

**Found by.** An independent test of the clients.

**How it showed.** `fs.pipe({result: ..., "_SUCCESS": ...})` stored the marker first if the old result had another mode than 0644.
At a quota the marker stayed without it.

**Cause.** Files of the usual mode went first, in one `put_many`, and each container's went together.

**Fix.** Only neighbours are sent together. A call that alternates between containers waits for each run to be published: 400 such files took 3.4 s, against 0.05 s.

**Test.** The case of this name.
