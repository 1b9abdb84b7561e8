# The last site held back a snapshot, and all that followed it, while one node was down

**Found by** the simulation. It is the likely cause of 11 of 44 failing seeds at `79f33035`, and was traced in 9203647.

**How it showed.** A site that keeps one copy of other sites' data had outlived the only other site. With one node down, each new snapshot stayed unpublished, and so did its session's later writes.

**Cause.** A site that has heard no older one cannot know what the others have freed. It takes a record for late if it names bytes that no node has, and it counted only nodes that are up. Once all older sites are retired, that state never ends.

**Fix.** With no older site left, a node that is down counts with what it last reported.

**Cost.** None.

**Test.** `floor::lost_sites::the_last_site_shows_a_snapshot_and_what_follows_while_the_only_holder_of_some_bytes_is_down` in the simulation.
