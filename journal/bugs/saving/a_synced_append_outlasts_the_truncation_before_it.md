# A synced append was erased by an earlier `O_TRUNC` in another mount

**Found by** a comparison of random calls in two mounts with a local folder, once. Holding the appender's mount up for 0.2 s shows it five times of five.

**How it showed.** One mount emptied a log and closed it. A program in another mount, which had the log open, then appended a line and synced it. The line was missing.

**Cause.** An appender reads nothing first, so only its stamp orders it. Its session set its clock by each acknowledgement, as if that had just been sent. After a slow one
the clock was behind by that delay, and the append sorted before the truncation.

**Fix.** An answer says only that the site's clock had that reading at some moment between the request and the answer. The session keeps its estimate unless that rules it out.
So it is behind by about the quickest answer that it has had, which is less than another mount's `close` takes.

| Turned down | Why |
| --- | --- |
| Ask the file's panel before each append is stamped | On paper. It costs each synced append a round trip, and appends would need a majority of the nodes. |
| Keep the highest estimate for good | On paper. A machine whose clock runs fast would drag the site's time along. |

**Left.** The order still respects causality and not real time. A session whose every answer was slow, or a site whose clock has just jumped, can stamp a write too early, within the second that the guarantees state.

**Test.** The case of this name.
