# Setting one limit of a quota could lift the other

**Found by** reading the code.

**How it showed.** `plait admin quota --files` succeeded while a whole site was silent. Had only that site known of an earlier `--bytes`, the new setting would have replaced it.

**Cause.** A setting has both limits, and the later one wins. The command took the limit that it was not given from whichever nodes answered.

**Fix.** With one limit, the command needs an answer from every site. Otherwise it asks for both. A setting that only silent nodes of an answering site have can still be replaced.

**Test.** `test_one_limit_is_not_set_while_a_silent_site_may_have_the_other` in `tests/test_access.py`.
