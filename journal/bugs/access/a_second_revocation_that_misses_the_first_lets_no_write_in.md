# A second revocation that misses the first lets revoked writes in

**Found by.** A developer, by reading, and then on real processes.

**How it shows.** A user is revoked while a site is down. It starts while the other is down, and she overwrites a file there. She is revoked again, from an older copy of the
directory. Her write then shows at both sites.

**Cause.** Neither the directory nor [a node that answers](a_stale_directory_takes_no_old_revocation_for_a_first_one.md) has the earlier revocation, so the command spares her writes.

**Fix.** A directory gives each revocation that it takes for a key's first a random identity, and keeps that. A write, or an administrator's
unchecked act, stands only if every such revocation of its key spares it. Running the command again adds none. What a site has shown stays.

That alone was not enough. A restarted site learns the revocations from the answer that ends its wait, whose form is fixed across releases and has no
identities. It showed the write before the policies were compared. The answer now carries the whole policy if that has any. A site that asks the same for 2 s runs another
release, and gets the old form.

**Rejected.** Sparing nothing while a site is silent would hide [the writes of a valid user](a_write_from_before_its_users_revocation_shows.md). The time of a
revocation by name is an identity of sorts, but only the latest is kept, and each run of the command takes a new one.

**Not covered.** A first revocation by 0.8.0 or earlier has no identity unless it spared something. Two honest revocations that reach different sites withhold what only one spares, until `admit`.

**Test.** The case of this name, and in `crates/sim/tests/sim/unshown.rs` the test of this name and the two after it.
