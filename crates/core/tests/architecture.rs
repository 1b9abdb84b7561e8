//! Holds the node's folders to their order, and each part of `Context` to its owner.

use std::fs;
use std::path::Path;

/// The files directly in `src/`. They come after every folder.
const TOP: &str = "the top";

/// A folder may import only those before it. Beside each are the methods of `Context` that no other may call.
const FOLDERS: [(&str, &[&str]); 12] = [
    ("state", &[]),
    ("round", &["cluster_mut", "cuts_mut", "early_demand_mut", "set_bandwidth_shares"]),
    ("ship", &["wan_mut"]),
    ("index", &["set_index_wait"]),
    ("lane", &["doubt_mut", "is_stranger_mut", "stages_mut"]),
    ("copies", &["disk_mut"]),
    ("floor", &["floor_mut", "revise"]),
    ("locks", &[]),
    ("home", &["take_own_reads"]),
    ("access", &["set_policy", "withhold_outputs", "release_outputs"]),
    ("cutter", &[]),
    (TOP, &["io_mut", "set_cpu"]),
];

/// The files that may treat an early cut as a cut. `EarlyCut` says why they are few.
const EARLY_READERS: [&str; 4] =
    ["access/ceiling.rs", "home/read/reading/early.rs", "index/shards.rs", "state/cuts.rs"];

fn rank(folder: &str) -> Option<usize> {
    FOLDERS.iter().position(|(name, _)| *name == folder)
}

fn owner(method: &str) -> Option<&'static str> {
    FOLDERS.iter().find(|(_, methods)| methods.contains(&method)).map(|(folder, _)| *folder)
}

/// Words and single marks, without the lines that are comments.
fn tokens(source: &str) -> Vec<&str> {
    let is_word = |c: char| c.is_alphanumeric() || c == '_';
    let mut tokens = Vec::new();
    for mut line in source.lines().map(str::trim).filter(|line| !line.starts_with("//")) {
        while let Some(first) = line.chars().next() {
            let end = line.find(|c| !is_word(c)).unwrap_or(line.len()).max(first.len_utf8());
            tokens.push(&line[..end]);
            line = line[end..].trim_start();
        }
    }
    tokens
}

/// What is wrong with the file at `path` below `src/`.
fn breaches(path: &str, source: &str) -> Vec<String> {
    let folder = path.split_once('/').map_or(TOP, |(folder, _)| folder);
    let Some(own_rank) = rank(folder) else { return vec![format!("{folder}/ has no place in the order")] };
    let mut depth = path.trim_end_matches("/mod.rs").split('/').count();
    let (tokens, mut found) = (tokens(source), Vec::new());
    for at in 0..tokens.len() {
        let rest = &tokens[at..];
        let supers = rest.chunks(3).take_while(|it| *it == ["super", ":", ":"]).count();
        let from_root = match rest {
            ["crate", ":", ":", name, ..] => Some(name),
            _ => rest.get(3 * supers).filter(|_| supers >= depth),
        };
        if let Some(name) = from_root.filter(|_| folder != TOP)
            && rank(name).is_none_or(|rank| rank > own_rank)
        {
            found.push(format!("imports `{name}`, which is not a folder before {folder}/"));
        }
        match *rest {
            // Tests come last in a file.
            ["mod", _, "{", ..] => depth += 1,
            ["impl", "Context", ..] | ["for", "Context", ..] if folder != "state" => {
                found.push("adds methods to `Context` outside state/".into())
            }
            ["." | ":", "assume_arrived", ..] if !EARLY_READERS.contains(&path) => {
                found.push("treats an early cut as a cut".into())
            }
            ["." | ":", method, ..] if folder != "state" => {
                let owner = owner(method).filter(|owner| *owner != folder);
                found.extend(owner.map(|owner| format!("calls `{method}`, which belongs to {owner}")));
            }
            _ => {}
        }
    }
    found.extend(openings(source));
    found
}

/// The fields of `Context` that roles could write, and its methods that lend a part which has no owner.
fn openings(source: &str) -> Vec<String> {
    let blocks = |start| source.split(start).skip(1).filter_map(|rest| rest.split("\n}").next());
    let fields = blocks("\npub struct Context {").flat_map(str::lines).map(str::trim);
    let open = fields.filter(|line| line.starts_with("pub") && !line.starts_with("pub(super) "));
    let methods = blocks("\nimpl Context {").flat_map(|block| block.split(" fn ").skip(1));
    let lenders = methods.filter_map(|method| {
        let (_, result) = method.split('{').next()?.split_once("->")?;
        tokens(result).contains(&"mut").then(|| tokens(method)[0]).filter(|name| owner(name).is_none())
    });
    let open = open.map(|field| format!("opens `{field}` to every role"));
    open.chain(lenders.map(|name| format!("lends a part through `{name}`, which has no owner"))).collect()
}

/// Each file's path below `src/`, and its text.
fn sources() -> Vec<(String, String)> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let (mut paths, mut sources) = (vec![root.clone()], Vec::new());
    while let Some(path) = paths.pop() {
        if path.is_dir() {
            paths.extend(fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()));
        } else if path.extension().is_some_and(|it| it == "rs") {
            let name = path.strip_prefix(&root).unwrap().to_str().unwrap().to_owned();
            sources.push((name, fs::read_to_string(path).unwrap()));
        }
    }
    sources
}

/// The breaches of a real file, with `code` put in before its first import.
fn planted(path: &str, code: &str) -> Vec<String> {
    let (_, source) = sources().into_iter().find(|(name, _)| name == path).unwrap();
    breaches(path, &source.replacen("\nuse ", &format!("\n{code}\nuse "), 1))
}

#[test]
fn the_folders_keep_their_order_and_each_part_its_owner() {
    let mut found = Vec::new();
    for (path, source) in sources() {
        found.extend(breaches(&path, &source).iter().map(|breach| format!("{path} {breach}")));
    }
    assert!(found.is_empty(), "\n{}", found.join("\n"));
}

#[test]
fn the_table_names_only_what_exists() {
    let sources = sources();
    for (folder, methods) in FOLDERS {
        assert!(
            folder == TOP || sources.iter().any(|(path, _)| *path == format!("{folder}/mod.rs")),
            "{folder}"
        );
        for method in methods {
            let mut state = sources.iter().filter(|(path, _)| path.starts_with("state/"));
            assert!(state.any(|(_, source)| source.contains(&format!("pub fn {method}("))), "{method}");
        }
    }
}

#[test]
fn an_import_from_a_later_folder_is_found() {
    for (path, code) in [
        ("round/voter.rs", "use crate::cutter::Cutter;"),
        ("round/voter.rs", "use super::super::home::Home;"),
        ("round/voter.rs", "use crate::{home, state};"),
        ("round/voter.rs", "fn f(_: crate::Input) {}"),
        ("locks/mod.rs", "use super::home::Home;"),
    ] {
        assert!(matches!(&planted(path, code)[..], [it] if it.starts_with("imports")), "{code}");
    }
    assert_eq!(planted("home/mod.rs", "use crate::locks::Turn;"), [""; 0]);
}

#[test]
fn a_write_to_anothers_part_is_found() {
    let write = "fn f(cx: &mut Context) { cx.disk_mut().freed = 0; }";
    assert_eq!(planted("lane/primary.rs", write), ["calls `disk_mut`, which belongs to copies"]);
    assert_eq!(planted("dispatch.rs", write), ["calls `disk_mut`, which belongs to copies"]);
    assert_eq!(planted("copies/sweeper.rs", write), [""; 0]);
}

#[test]
fn a_way_round_the_owners_is_found() {
    for (path, code) in [
        ("lane/primary.rs", "impl Context {\n}"),
        ("state/parts.rs", "impl Context {\n    pub fn disk_state(&mut self) -> &mut DiskState {}\n}"),
        ("state/context.rs", "pub struct Context {\n    pub disk: DiskState,\n}"),
        ("cutter/mod.rs", "fn f(cut: EarlyCut) { cut.assume_arrived(); }"),
    ] {
        assert_eq!(planted(path, code).len(), 1, "{code}");
    }
}
