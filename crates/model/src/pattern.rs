//! Patterns for names, as find(1) and the shells read them.

use std::str::Chars;

use glob::Pattern;

/// The `glob` crate takes `\`, `[^` and `[:` for plain characters. Each is given its usual meaning, or refused.
pub fn compile(text: &str) -> Result<Pattern, String> {
    let (mut rest, mut spelled) = (text.chars(), String::new());
    while let Some(next) = rest.next() {
        match next {
            '\\' => {
                spelled += &Pattern::escape(&rest.next().ok_or("a pattern cannot end in '\\'")?.to_string())
            }
            '*' if spelled.ends_with('*') => {}
            '[' => spelled += &set(&mut rest)?,
            plain => spelled.push(plain),
        }
    }
    Pattern::new(&spelled).map_err(|error| error.to_string())
}

/// Takes what follows a `[`, through its `]`.
fn set(rest: &mut Chars) -> Result<String, String> {
    let text = rest.as_str();
    let (not, text) = text.strip_prefix(['!', '^']).map_or(("", text), |text| ("!", text));
    // A `]` that comes first is a member.
    let end = text.match_indices(']').map(|(at, _)| at).find(|&at| at > 0);
    let (members, after) =
        text.split_at(end.ok_or("a pattern's '[' has no ']'; write '\\[' for the character")?);
    if let Some(mark) = ["[:", "[.", "[=", "\\"].into_iter().find(|mark| members.contains(mark)) {
        return Err(format!(
            "a pattern cannot have '{mark}' within brackets; list the characters, as in [0-9a-f]"
        ));
    }
    *rest = after[1..].chars();
    Ok(format!("[{not}{members}]"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pattern_matches_as_in_find() {
        for (pattern, matched, other) in [
            ("[^k]*", "tmp", "keep"),
            ("[!k]*", "^", "keep"),
            ("[k^]", "^", "t"),
            ("[^]]", "a", "]"),
            ("[]a]", "]", "b"),
            (r"s\[1\].fq", "s[1].fq", "s1.fq"),
            ("s[[]1].fq", "s[1].fq", "s1.fq"),
            (r"\**", "*a", "a"),
            (r"a\\\b", r"a\b", "ab"),
            ("a**é?", "abéé", "abé"),
        ] {
            let compiled = compile(pattern).unwrap();
            assert!(compiled.matches(matched) && !compiled.matches(other), "{pattern}");
        }
    }

    #[test]
    fn what_would_match_otherwise_is_refused() {
        for pattern in
            ["[[:digit:]]*", "[^a[:upper:]]", "[[.a.]]", "[[=a=]]", r"[a\]]", "a\\", "[a", "[]", "[^]"]
        {
            assert!(compile(pattern).is_err(), "{pattern}");
        }
    }
}
