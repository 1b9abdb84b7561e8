# `retire` destroyed a running site's old copies

**Found by.** An independent test of placed containers.

**How it showed.** A site that had been forced away from a container was retired without `--force`. An acknowledged file that only its old copies had was then on no disk that a node serves.

**Cause.** The command checked the site's zones, and those leave out each that it has left.

**Fix.** `retire` asks the site's nodes for their leftovers, and refuses while there are any. [The design](../../last-copies.md).

**Cost.** The operator must delete the old copies first.

**Test.** `tests/faults/placement/retire_spares_old_copies.py`.
