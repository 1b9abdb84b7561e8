# zarr deleted the neighbours of an array named `*`

**Found by** an independent test of the Python package.

**How it showed.** An all-zero chunk of `*` deleted that chunk in every array, and overwriting `*1` deleted `chr1`.

**Cause.** zarr removes keys that may be missing, and `rm` took a part that starts with `*` for a pattern.

**Fix.** The arguments cannot tell a key from a pattern, but the way in can. Names are literal in the `_rm` of fsspec's async
wrapper, which zarr uses, and in a mapper. A part that exists is literal everywhere. Async code that removes by pattern must now
call `_glob` first.

**Test.** The case of this name, `test_a_mappers_keys_are_no_patterns` and `test_a_star_that_exists_is_no_pattern`.
