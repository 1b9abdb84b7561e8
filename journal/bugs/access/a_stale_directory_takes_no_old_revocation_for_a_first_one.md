# A second revocation from a stale directory kept what a revoked administrator had done

**Found by.** A developer, by reading, and then on real processes.

**How it showed.** An administrator was revoked while a site was down. It started cut off, and there she revoked a user and
overwrote a file. A second operator revoked her again, from an older copy of the directory. Both acts then stood at every site.

**Cause.** A first revocation [spares her writes](a_write_from_before_its_users_revocation_shows.md) and
[her acts](a_valid_administrators_acts_outlast_her_later_revocation.md), and the command asked only its directory whether this was the first.

**Fix.** It asks the nodes too. That leaves a stale directory that reaches no node with the earlier revocation for good. Its command and the nodes that it reaches
then know what they would at a true first revocation, where her writes must show.

**Cost.** A revocation goes out up to 3 s later while a node is silent.

**Test.** The case of this name.
