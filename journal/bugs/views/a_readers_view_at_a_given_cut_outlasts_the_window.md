# A reader's view at a given cut expired with the window

**Found by.** An independent test of views.

**How it showed.** It took credentials that only read, and a cut from `plait cut`.

**Cause.** Such a cut leaves out quiet lanes, and cannot be made whole once the floor has passed it.

**Fix.** The session has the cut made whole when it opens the view.

**Cost.** One more call to open a view at such a cut.

**Test.** tests/faults/views/a_readers_view_at_a_given_cut_outlasts_the_window.py
