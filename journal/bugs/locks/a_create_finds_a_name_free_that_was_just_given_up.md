# `create` said that a name exists after its rename or removal had returned

**Found by.** An independent test of the core.

**How it showed.** Within a site, renames, exclusive creations and a mount's `unlink` happen one after another, and the later call finds what the earlier one did.
One job gave up a lock file by Python's `rename` or a mount's `unlink`. As soon as that had returned, another session called `create`, and got `ExistsError` though it was the only creator.
So nobody won the name. It takes only plain use. That happened in 76 of 90 turns after a rename, and in 90 of 90 after `unlink`. A mount's `O_EXCL` succeeded in 100 of 100.
The case failed in 3 of 3 runs, and in 0 of 2 in which the creator first waited for the site's token.

**Cause.** Two looks come before the claim is granted, at a view that lacks what is acknowledged and not yet published, and either fails the call: `Session._new_place` in Python,
and the look that `claim_vacant` makes beside its request. Only a look that finds the name free is checked against the grant.

**Fix.** Open. Not tried. Pass a token, or try again.

**Test.** The case of this name.
