# `ftruncate` emptied a file that another mount had just saved

**Found by.** An independent test of the fixes.

**How it showed.** A program had a file open while another mount saved it with `O_TRUNC` and closed it. Its `ftruncate` then succeeded and
erased those bytes, nine times of nine. The manual says `ESTALE`.

**Cause.** [The check](a_writer_that_is_refused_does_not_empty_the_file.md) went by what the mount had last seen of the file, so it worked only
after a `read` or a `stat`.

**Fix.** It first catches up with what other mounts have closed, and looks at the file. That costs each `ftruncate` a round trip within the site,
except for appenders and for a lock's holder that opened with `O_TRUNC`. A rewrite that is not yet closed or published, or has not arrived
from its site, can still be cut, as by any concurrent write.

**Test.** The case of this name.
