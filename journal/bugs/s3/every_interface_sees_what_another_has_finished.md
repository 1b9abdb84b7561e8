# One interface missed what another had just finished

**How it showed.** fsspec denied 15 of 20 files that its own process had just closed in a mount. S3 missed a mount's renames and removals, and a mount missed what fsspec or a command had saved or removed.

**Cause.** S3 and fsspec asked only for the published cut. Commands and fsspec recalled no leases, and only mounts told the voters of a listing.

**Fix.** [A site has one present](../../one-present.md).

**Test.** The case of this name.
