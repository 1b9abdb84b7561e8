# S3's `Last-Modified` went back, and a replaced object counted as not modified

**Found by.** An independent test of the clients, used together.

**How it showed.** In a partition, one site replaced a file, and the other then appended to it through an open file. Once the put arrived, the object had its bytes and an earlier date. `If-Modified-Since` with the date of the old bytes gave 304.

**Cause.** The date is that of the last write that counts. The late put made the append void.

**Fix.** A look-up tells whether several sessions have written to the file since its last put or delete, at which sites, and when last. Void writes and renames count. If one was at another site, that time is the object's date, so it does not go back.
Only such a file can change without a later write. So its own date proves nothing, and a condition with exactly that date takes it as modified. One session's writes show in order, and a put hides all that is earlier.

| Option | Why not |
| --- | --- |
| Date the object by a record's arrival | No index stores that, and a rebuilt one could not know it. |
| Add a second for a late write | The next late write would not show. |
| Distrust only writes that the last writer had not seen | A third site can get them after the last all the same. |
| Ask for the path's history | A listing would need a call for each key, and history ends. |

**Cost.** With the date of such an object, `If-Modified-Since` and `If-Range` send all of it and `If-Unmodified-Since` fails, also if nothing has changed. A void write moves its date. A `Stat` is two bytes longer, or about ten for such a file.

**Links.** A late write can point a link on the key's way at an older file. The date then goes back, since nothing at the new target tells of the old one. So no date proves anything behind a link, also at a single site.

**Test.** The case of this name, also with `link`.
