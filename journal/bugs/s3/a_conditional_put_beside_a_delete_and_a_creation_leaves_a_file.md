# Two sites' conditional puts leave no object

**How it showed.** In a partition, one site deleted a key and created it with `If-None-Match`. The other then replaced the old object with `If-Match`. After the heal the key was gone,
and `plait lost` had only the first site's bytes. 0.13.0 showed the second's.

**Cause.** The later put beats the creation. It has not seen the delete, which therefore applies after it.

**Fix.** No delete with a lower key replaces a put with a condition.

**Test.** The case of this name.
