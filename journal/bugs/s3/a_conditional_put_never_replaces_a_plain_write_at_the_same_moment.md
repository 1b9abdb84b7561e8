# A conditional put replaced a plain write of the same moment

**How it showed.** A put with `If-Match` raced a plain delete of its key. Both succeeded, and the put's object was left, in 7 of 30 tries. It replaced plain puts likewise.

**Cause.** Only conditional writes took a lock. The conditional one looked before the plain one was published, and got the later order key.

**Fix.** A plain write [shares a lock](../../s3.md#plain-writes-beside-conditional-ones) on its key until it is published. A completion always has the key alone.

**Test.** The test of this name in `tests/test_s3_objects.py`.
