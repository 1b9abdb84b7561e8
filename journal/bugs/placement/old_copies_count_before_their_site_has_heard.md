# `retire` and `--delete-old-copies` destroyed the writes of a site that had not heard that it had left

**Found by.** An independent test of the operator's tools.

**How it showed.** A cut-off site acknowledged a file in a placed container. It did not answer while `place --force` took it away. It then answered the operator again, but was still cut off from the other site.

- `retire` without `--force` succeeded, though it must refuse a running site that keeps old copies or has writes which no other has. The file was then at no site.
- The manual's steps for old copies destroyed it too. `plait lost` at that site listed nothing and exited 0, and `--delete-old-copies` then succeeded.

Each failed in 2 of 2 runs, and in 0 of 1 when the link healed first.

**Cause.** The site goes by its own topology, in which it is still one of the container's sites. So `Searches::answer` names no old copies, and `plait lost` looks for none. `retire` goes by the directory's topology, and so proves nothing for that zone. `close_for_good` then tells the site that it has left, but nothing asks for its leftovers again. `delete_old_copies` only checks that the site answers, and takes it from `Active` straight to `Wiped`.

**Fix.** Both commands first send the directory's topology to a site that answers and is behind. `retire` then finds the old copies. `--delete-old-copies` refuses once if the departure was news to the site, since `plait lost` there could not have listed them.

**Cost.** `retire` without `--force` fails if a running site cannot take the topology.

**Test.** `tests/faults/placement/old_copies_count_before_their_site_has_heard.py`.
