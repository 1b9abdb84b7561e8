# An S3 listing lacks the keys below a link to a directory

**How it showed.** With `link` leading to `real`, a get of `link/a` succeeded, and no listing had that key.

**Cause.** A get follows the links in its path. A listing goes by the stored paths, and none is stored below a link.

**Fix.** A link to a directory waits for its turn as a directory does. The walk then lists its target under the link's name, at the same view. A link is left out if its target
is above it, or above a link by which the walk came. That depends only on the key, so pages agree, and a client that walks by prefixes ends too.

**Test.** The test of this name in `tests/test_s3_listings.py`.
