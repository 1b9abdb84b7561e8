# S3 says "not modified" after a split site's late write

**Found by** an independent test of S3's dates.

**How it showed.** Two of a site's five nodes were split off, and acknowledged an append. Two seconds later the majority took another, and an S3 client read the object.
After the split the object had both lines, under the same date. `If-Modified-Since` gave 304, and `If-Unmodified-Since` gave the changed bytes. It did so in five runs of five.

**Promise.** `Last-Modified` is "when the key last changed", and a late write keeps the date only if one of the writers is at another site (docs/s3.md). In a split site any two machines acknowledge writes (docs/guarantees.md).

**Cause.** `Writers::unordered_until` in crates/model/src/writers.rs left out the reader's own site, as if that showed its own writes in order. [The fix for other sites' writes](s3_counts_an_object_as_modified_by_a_late_write.md) left this case as it was.

**Fix.** An object's own date proves nothing once several sessions have written to it, at whatever sites.

**Cost.** `If-Modified-Since` with that date sends such an object again, and `If-Unmodified-Since` fails.

**Test.** The case of this name.
