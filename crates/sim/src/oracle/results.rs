//! What the client hands to its caller, after it has put pages and ranges together.

use std::collections::BTreeMap;
use std::fmt::Debug;

use plait_model::query::Stat;
use plait_model::{Path, View};

use super::files::Summary;
use super::history::OpSet;
use super::{Oracle, SessionNumber};

/// A read that has begun.
pub struct Reading {
    session: SessionNumber,
    /// How many answers the session had had.
    answers: usize,
    pinned: Option<View>,
}

impl Oracle {
    pub fn begin_read(&self, session: SessionNumber, pinned: Option<&View>) -> Reading {
        Reading { session, answers: self.sessions[session].answers.len(), pinned: pinned.cloned() }
    }

    /// The whole result must be that of one view: the pinned one, or one that the session was given meanwhile.
    fn check_result<T: PartialEq + Debug>(
        &mut self,
        read: Reading,
        result: T,
        at: impl Fn(&Self, &OpSet) -> T,
    ) {
        self.checks.count("results");
        let pinned = read.pinned.map(|view| [self.shown(&view)]);
        let views = pinned.as_ref().map_or(&self.sessions[read.session].answers[read.answers..], |it| it);
        let is_right = views.iter().any(|view| at(self, view) == result);
        require!(is_right, "same bytes: the client returned {result:?}, which none of its views has");
    }

    /// `None` stands for a missing file.
    pub fn got_bytes(
        &mut self,
        read: Reading,
        paths: &[Path],
        (offset, len): (u64, Option<u64>),
        result: Vec<Option<Vec<u8>>>,
    ) {
        self.check_result(read, result, |oracle, view| {
            let states = paths.iter().map(|path| oracle.files.state_at(path, view));
            let clip = |mut bytes: Vec<u8>| {
                bytes.truncate(len.map_or(usize::MAX, |len| (offset + len) as usize));
                bytes.split_off(bytes.len().min(offset as usize))
            };
            states.map(|state| state.summary().map(|_| clip(state.bytes()))).collect()
        });
    }

    pub fn got_stats(&mut self, read: Reading, paths: &[Path], result: &[Option<Stat>]) {
        let result: Vec<_> = result.iter().map(|stat| stat.as_ref().map(Summary::of)).collect();
        self.check_result(read, result, |oracle, view| {
            let stat =
                |path| (!oracle.files_at(path, view).is_empty()).then(|| oracle.summary_at(path, view));
            paths.iter().map(stat).collect()
        });
    }

    pub fn got_listing(&mut self, read: Reading, dir: &Path, recursive: bool, result: &[Stat]) {
        let result: Vec<_> = result.iter().map(|stat| (stat.path.clone(), Summary::of(stat))).collect();
        self.check_result(read, result, |oracle, view| {
            let mut listed = BTreeMap::new();
            for (path, file) in oracle.files_at(dir, view) {
                let Some(rest) = path.below(dir) else { continue };
                match rest.iter().position(|&byte| byte == b'/').filter(|_| !recursive) {
                    Some(end) => _ = listed.entry(dir.join(&rest[..end]).expect("it is valid")).or_default(),
                    None => _ = listed.insert(path, Some(file)),
                }
            }
            listed.into_iter().collect()
        });
    }
}
