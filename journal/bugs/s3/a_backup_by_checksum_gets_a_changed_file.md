# `rclone sync --checksum` kept a stale backup, and `rclone check` passed

**How it showed.** A file was rewritten in a mount with other bytes of the same length. The backup kept the old ones, and both commands exited with 0.

**Cause.** Only an S3 put gives a file an MD5. Without one, rclone compares sizes.

**Fix.** For an ETag that is no MD5, rclone and s3cmd call `HeadObject`, and look in the metadata. That call now reads a file of up to 8 MiB, and gives its MD5 there. An endpoint remembers 65,536 of them, by the file's version.

| Option | Why not |
| --- | --- |
| The MD5 as the ETag | A listing would read every file. |
| An MD5 at each write | It would slow the hand-off, and appends and writes in place have none. |
| Only for rclone's `User-Agent` | That can be changed, and s3cmd sends none. |
| One for a link too | rclone would take the link for a copy, and move the file there by deleting it. |

**Cost.** Any client's first `HeadObject` of such a file reads all of it, and fails if its bytes are out of reach.

**Test.** The case of this name.
