# S3's `Last-Modified` went back, and a replaced object counted as not modified

**Found by.** An independent test of the clients, used together.

**How it showed.** `Last-Modified` must never go back. In a partition, one site replaced a file, and the other then appended to it through an open file. Once the put arrived, the object had its bytes and an earlier date. `If-Modified-Since` with the date of the old bytes gave 304. It failed in 3 runs of 3, and in 0 of 2 without the trigger.

**Cause.** `Object::changed` in crates/s3/src/object.rs gives the time of the last write that counts. The late put made the append void, so that time fell back to its own.

**Fix.** Open. Not tried. Validate with `If-None-Match`.

**Test.** The case of this name.
