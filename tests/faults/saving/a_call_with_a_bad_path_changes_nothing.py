"""`delete_many` gets a list, and `put_many` and fsspec's `pipe` a dict, whose last item is bad. By the table of errors, `InvalidError`
and `ArgumentTypeError` mean that nothing changed. In the control the bad item comes first."""

import sys

import fsspec
from rig import at, attempt, check, plait, up, verdict

up()
order = (lambda items: items[::-1]) if "control" in sys.argv else (lambda items: items)
s, fs = at(), fsspec.filesystem("plait")
s.put_many({name: b"old" for name in "abc"})
s.publish()
for name, path, session, call in [
    ("delete_many", "a", s, lambda: s.delete_many(order(["a", "run//x"]))),
    ("put_many", "b", s, lambda: s.put_many(dict(order([("b", b"new"), ("/x", b"new")])))),
    ("pipe", "c", fs.session("c"), lambda: fs.pipe(dict(order([("c/c", b"new"), ("c/x", "text")])))),
]:
    error = attempt(call)
    session.publish()
    [content] = at().get_many([path])
    says_unchanged = isinstance(error, plait.InvalidError | plait.ArgumentTypeError)
    check(name, content == b"old" or not says_unchanged, f"{type(error).__name__}, and the file is {content}")

verdict("the old files")
