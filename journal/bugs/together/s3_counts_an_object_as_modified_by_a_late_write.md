# S3's `Last-Modified` went back, and a replaced object counted as not modified

**Found by.** An independent test of the clients, used together.

**How it showed.** In a partition, one site replaced a file, and the other then appended to it through an open file. Once the put arrived, the object had its bytes and an earlier date. `If-Modified-Since` with the date of the old bytes gave 304.

**Cause.** The date is that of the last write that counts. The late put made the append void.

**Fix.** Open. Nothing was built. Counting void writes would keep the date from going back, but it would not rise, since no record is later than the append. That takes the time of a record's arrival, which no index stores. Never answering 304 would leave `If-Unmodified-Since` wrong. Validate with `If-None-Match`.

**Test.** The case of this name, expected to fail.
