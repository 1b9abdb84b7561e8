# The console

The console shows names that other users chose, in a browser that holds its user's rights. So the server draws every page, with `maud`, which escapes each value, and the pages' policy forbids all scripts.
A page with a script would refresh more smoothly, but one slip in it would turn a file's name into code. The overview reloads itself instead, and its charts are inline SVG. Files are served only as downloads.

The token is in the address and not in a cookie, since browsers send a cookie of `127.0.0.1` to every port there, another user's server included.

The status has no rates. The console takes a cut every second, and adds up how far each site's lanes have grown, which needs no new message and no administrator's rights.
Only an administrator may ask for another site's status, so the console shows its own site's nodes.

What needs attention comes from the same list as `plait health`, where each problem now has its remedy.
