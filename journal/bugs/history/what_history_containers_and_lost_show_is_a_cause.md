# A result showed without an input that was read through `history`, `containers` or `get_lost`

**Found by.** An independent test of the core.

**How it showed.** A step read a large input by one of those calls, and wrote a small result. Another site showed the result first.

**Cause.** Their queries named no records, so the session noted no dependency.

**Fix.** [Every read is a cause](../../reads-as-causes.md).

**Cost.** Such results show later at other sites.

**Test.** The case of this name, and the index's model test.
