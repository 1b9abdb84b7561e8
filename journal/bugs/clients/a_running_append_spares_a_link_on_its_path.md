# A running `plait append` replaced a link

**Found by.** An independent test of the commands.

**How it showed.** After the log's directory had moved and left a link, the next line hid that link.

**Cause.** The command looked once, at its start.

**Fix.** Each append looks [under its claim](../../looks-under-claims.md).

**Cost.** A refresh and a claim for each append, of which a pipe makes five a second at most.

**Test.** `tests/faults/clients/a_running_append_spares_a_link_on_its_path.py`.
