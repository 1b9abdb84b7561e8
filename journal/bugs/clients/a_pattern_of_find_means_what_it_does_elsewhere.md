# `plait find --name '[^k]*'` printed the opposite of find(1)

**Found by.** An independent test of what the code assumes of its libraries.

**How it showed.** Piped into `plait rm`, it deleted just the files that were to stay. `[[:digit:]]*` and `s\[1\].fq` matched nothing, with no error.

**Cause.** The `glob` crate takes `^`, `[:` and `\` for plain characters.

**Fix.** `pattern::compile` in the model spells `[^...]`, escapes and `**` as that crate needs them. It refuses classes and backslashes within brackets: what a class matches depends on the locale. The C library's `fnmatch` was no way out for the same reason, since every node must answer alike.

**Cost.** A pattern that meant a plain backslash must now double it.

**Test.** The case of this name, and the tests in crates/model/src/pattern.rs.
