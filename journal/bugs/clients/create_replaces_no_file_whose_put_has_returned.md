# `create` replaced a file whose put had returned

**Found by.** An independent test of Python and fsspec.

**How it showed.** Both calls succeeded in 17 to 20 of 20 tries.

**Cause.** The claim showed what was published and what earlier holders wrote. An acknowledged plain put is neither.

**Fix.** It first waits for all that the site has acknowledged, and looks [under its claim](../../looks-under-claims.md).

**Cost.** See [the measurements](../../looks-under-claims.md#cost).

**Test.** `tests/faults/clients/create_replaces_no_file_whose_put_has_returned.py`.
