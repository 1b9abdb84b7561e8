//! What people type in commands and in the console: times, lengths, sizes, patterns and ids. Parsing never panics, and
//! what is printed parses to the same.
#![no_main]

use plait_model::history::times;
use plait_model::query::Stat;
use plait_model::search::Filter;
use plait_model::{Path, lost};
use plait_net::config::{parse_history, parse_size, parse_wait};

fn pattern(text: &str) {
    let (pattern, name) = text.split_once('\n').unwrap_or((text, "a"));
    let filter = Filter { name: Some(pattern.into()), ..Filter::default() };
    if let (Ok(matches), Ok(path)) = (filter.compile(), Path::file(name)) {
        matches(&Stat::implicit_dir(path));
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Ok(text) = str::from_utf8(input) else { return };
    if let Ok(time) = times::parse(text, 1 << 60) {
        assert_eq!(times::parse(&times::format(time), 0), Ok(time));
    }
    if let Some(id) = lost::Id::parse(text) {
        assert_eq!(lost::Id::parse(&id.to_string()), Some(id));
    }
    _ = (parse_history(text), parse_wait(text), parse_size(text));
    pattern(text);
});
