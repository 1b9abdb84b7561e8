# A second revocation that misses the first lets revoked writes in

**Found by.** A developer, by reading, and then on real processes.

**How it shows.** A user is revoked while a site is down. It starts while the other is down, and she overwrites a file there. She is revoked again, from an older copy of the
directory. Her write then shows at both sites.

**Cause.** Neither the directory nor [a node that answers](a_stale_directory_takes_no_old_revocation_for_a_first_one.md) has the earlier revocation, so the command spares her writes.

**Fix.** None yet. Sparing nothing while a site is silent would hide [the writes of a valid user](a_write_from_before_its_users_revocation_shows.md), whose history looks the same
to the command and to those nodes. Left to try: give each revocation an identity, and let a site that waits drop what one has spared when it hears of another.

**Test.** The case of this name, which is expected to fail.
