# The cut of a view of the past opened the present

**Found by.** an independent test of whole workflows.

**How it showed.** Workers that were given the cut read later bytes, with no error.

**Cause.** Such a view is the present cut and a time, and the string had only the cut.

**Fix.** The string ends in `@@TIME`. Python opens a session at that time for it, since a session has one time for all its reads. `--cut` refuses it. In Rust, `Reader::cut` gives none for the past, and `Session::cut_text` has both parts.

**Cost.** A connection for each such view.

**Test.** The case of this name, and `test_a_relative_time_moves_on_for_calls_and_not_for_views_or_files`.
