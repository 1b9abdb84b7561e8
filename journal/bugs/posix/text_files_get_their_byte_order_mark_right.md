# Text files had a byte order mark too many or too few

**Found by** an independent test of the Python package.

**How it showed.** An append in `utf-8-sig` put a mark inside a table, and UTF-16 got none.

**Cause.** `TextIOWrapper` asks only a seekable file for its position.

**Fix.** A file that is being written tells the wrapper that it is seekable. A direct call of `seekable()` still gets false, so
that libraries keep to their streaming ways, and `seek` still raises.

**Test.** The case of this name, and `test_a_text_file_has_one_byte_order_mark`.
