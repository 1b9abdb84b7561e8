//! The protocol's steps and the faults.

use crate::state::{Cutter, Disk, Facts, Nodes, Process, Retained, Site, State};
use crate::{Design, Rule, Spec};

/// Each number is a node, unless it is called a site.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Rename(usize),
    /// The partner stores the rename, and the author hears of that.
    Copy(usize),
    Ship {
        from: usize,
        to: usize,
    },
    Index {
        site: usize,
    },
    Show {
        site: usize,
    },
    Adopt {
        site: usize,
    },
    Flush {
        site: usize,
    },

    /// The node stores the prepared floor, and says so.
    Consent(usize),
    Promise {
        site: usize,
        silent: Option<usize>,
    },
    /// The cutter makes the floor from all sites' promises, or takes it on another's word.
    Retain {
        site: usize,
        by_hearsay: bool,
    },
    /// The shards answer a sweep. The disk frees later.
    Ask(usize),
    Conclude(usize),
    Refill {
        from: usize,
        to: usize,
    },
    /// Only in the guessing design.
    Judge(usize),

    BackUp(usize),
    /// The site's cutter and these nodes restart, those that are `restored` on their backups.
    Restart {
        site: usize,
        nodes: Nodes,
        restored: bool,
    },
    /// The block's copy is lost, and is copied again from another node.
    Repair {
        from: usize,
        to: usize,
    },
    Destroy,
}

fn has(nodes: Nodes, node: usize) -> bool {
    nodes & (1 << node) != 0
}

fn set_of(nodes: impl Iterator<Item = usize>) -> Nodes {
    nodes.map(|node| 1 << node).sum()
}

impl Spec {
    fn follows(&self, rule: Rule) -> bool {
        matches!(self.design, Design::Checking { without } if without != Some(rule))
    }

    fn guesses(&self) -> bool {
        matches!(self.design, Design::Guessing { .. })
    }

    pub(crate) fn steps(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        let sites = (0..self.site_count()).filter(|&site| !state.sites[site].is_destroyed);
        let nodes = sites.clone().flat_map(|site| self.nodes_of(site));
        let may_fail = state.facts.faults < self.faults;
        for node in nodes.clone() {
            steps.extend([Rename, Copy, Consent, Ask, Conclude, Judge].map(|step| step(node)));
            steps.extend(may_fail.then_some(BackUp(node)));
            for from in nodes.clone().filter(|&from| from != node) {
                steps.extend([Ship { from, to: node }, Refill { from, to: node }]);
                steps.extend(may_fail.then_some(Repair { from, to: node }));
            }
        }
        for site in sites {
            steps.extend([Index { site }, Show { site }, Adopt { site }, Flush { site }]);
            steps.extend([false, true].map(|by_hearsay| Retain { site, by_hearsay }));
            let silent =
                self.nodes_of(site).skip(1).filter(|_| self.nodes_of(site).count() > 2 && !self.guesses());
            steps.extend(silent.map(Some).chain([None]).map(|silent| Promise { site, silent }));
            let all = set_of(self.nodes_of(site));
            for nodes in (1..=all).filter(|nodes| may_fail && nodes & !all == 0) {
                steps.extend([false, true].map(|restored| Restart { site, nodes, restored }));
            }
        }
        steps.push(Destroy);
    }

    /// `None` if the step cannot happen now.
    pub(crate) fn take(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::BackUp(_) | Step::Restart { .. } | Step::Repair { .. } | Step::Destroy => {
                return self.fault(&mut state, step).map(|()| state);
            }
            Step::Consent(_) | Step::Promise { .. } | Step::Retain { .. } => {
                self.raise_floor(&mut state, step)?
            }
            Step::Ask(_) | Step::Conclude(_) | Step::Refill { .. } | Step::Judge(_) => {
                self.sweep(&mut state, step)?
            }
            _ => self.spread_rename(&mut state, step)?,
        }
        let has_rename = |state: &State| state.disks.iter().any(|disk| disk.rename);
        let freed = set_of((0..self.sites.len()).filter(|&node| state.disks[node].freed));
        let has_bytes = |state: &State| (0..self.sites.len()).any(|node| !state.disks[node].freed);
        state.facts.dropped_acknowledged |= state.facts.acknowledged
            && has_rename(before)
            && (!has_rename(&state) || (state.facts.guarded & freed != 0 && !has_bytes(&state)));
        state.facts.guarded &= !freed;
        Some(state)
    }

    fn spread_rename(&self, state: &mut State, step: Step) -> Option<()> {
        let State { disks, processes, sites, facts, .. } = state;
        match step {
            Step::Rename(node) if self.sites[node] == 0 && !facts.taken && !disks[node].prepared_floor => {
                (facts.taken, facts.author, disks[node].rename) = (true, Some(node as u8), true);
            }
            Step::Copy(partner) if self.sites[partner] == 0 => {
                let author = facts.author.take().map(usize::from)?;
                (partner != author || self.nodes_of(0).count() == 1).then_some(())?;
                disks[partner].rename = true;
                if !self.follows(Rule::PartnersPreparedFloor)
                    || !(disks[partner].prepared_floor || disks[author].prepared_floor)
                {
                    // A disk whose node has forgotten nothing may be freeing the bytes while the others are restored.
                    let is_freeing = |node: usize| {
                        let mut basis =
                            processes[node].sweep.map(|it| it.0).into_iter().chain(sites[0].cutter.retained);
                        facts.faults > 0 && basis.any(|it| has(it.permit, node))
                    };
                    let guarded = self.nodes_of(0).filter(|&node| !disks[node].freed && !is_freeing(node));
                    (facts.acknowledged, facts.guarded) = (true, set_of(guarded));
                }
            }
            // An old disk keeps its lanes from a node that knows a later floor.
            Step::Ship { from, to }
                if disks[from].rename
                    && to == self.cutter_of(self.sites[to])
                    && !(processes[from].seems_old && disks[to].floor) =>
            {
                (disks[to].rename, sites[self.sites[to]].indexed) = (true, true)
            }
            Step::Index { site } if disks[self.cutter_of(site)].rename => sites[site].indexed = true,
            Step::Show { site } if sites[site].indexed && !disks[self.cutter_of(site)].shown => {
                let knows_floor = sites[site].cutter.floor;
                let is_sure =
                    |node: usize| processes[node].swept.is_some_and(|it| it.rename) && !disks[node].unchecked;
                (!knows_floor || !self.follows(Rule::WaitForBytes) || self.nodes_of(site).any(is_sure))
                    .then_some(())?;
                facts.shown_without_bytes |= knows_floor && self.nodes_of(site).all(|node| disks[node].freed);
                self.nodes_of(site).for_each(|node| disks[node].shown = true);
            }
            Step::Adopt { site } if sites[site].indexed && !disks[self.cutter_of(site)].shown => {
                disks.iter().any(|disk| disk.shown).then_some(())?;
                sites[site].cutter.adopted = true;
                self.nodes_of(site).for_each(|node| disks[node].shown = true);
            }
            Step::Flush { site } if site > 0 && facts.acknowledged && !sites[0].is_destroyed => {
                let holds = |node: &usize| disks[*node].rename && disks[*node].shown;
                let cutter = sites[site].cutter;
                let counts = |node: usize| {
                    let (Process { sweep, swept, seems_old, .. }, disk) = (processes[node], disks[node]);
                    if !self.follows(Rule::CheckedCopies) {
                        // A site that has heard of no floor cannot tell that its disks are old.
                        return !(seems_old && disk.floor);
                    }
                    let may_free = sweep
                        .map(|it| it.0)
                        .into_iter()
                        .chain(cutter.retained)
                        .any(|it| has(it.permit, node));
                    let is_whole = !disk.freed && !may_free;
                    !disk.unchecked && (is_whole || swept.is_some_and(|it| it.rename || !cutter.adopted))
                };
                self.nodes_of(site).find(holds).and(self.nodes_of(site).find(|&node| counts(node)))?;
                facts.flushed_to = Some(site as u8);
            }
            _ => return None,
        }
        Some(())
    }

    fn cutter_of(&self, site: usize) -> usize {
        self.nodes_of(site).next().expect("a site has a node")
    }

    fn raise_floor(&self, state: &mut State, step: Step) -> Option<()> {
        let State { disks, processes, sites, .. } = state;
        let live = (0..self.site_count()).filter(|&site| !sites[site].is_destroyed).collect::<Vec<_>>();
        match step {
            Step::Consent(node) => {
                // The order matters only at the site that takes the rename.
                for node in self.nodes_of(self.sites[node]).filter(|&it| it == node || self.sites[it] > 0) {
                    (disks[node].prepared_floor, processes[node].consented) = (true, true);
                    sites[self.sites[node]].cutter.floor |= disks[node].floor;
                }
            }
            Step::Promise { site, silent } => {
                let heard = self.nodes_of(site).filter(|&node| Some(node) != silent);
                let may_leave_out =
                    |node: usize| processes[node].counted || !self.follows(Rule::NoRestartMeanwhile);
                let is_ready = |node: usize| {
                    processes[node].consented
                        && !processes[node].seems_old
                        && (silent.is_none() || may_leave_out(node))
                };
                let is_stored_elsewhere = live.iter().all(|&site| disks[self.cutter_of(site)].prepared_floor);
                let has_rename = heard.clone().any(|node| disks[node].rename);
                let ends = if site == 0 { has_rename || sites[site].indexed } else { false };
                (heard.clone().all(is_ready) && is_stored_elsewhere && (!ends || sites[site].indexed))
                    .then_some(())?;
                (sites[site].promise, sites[site].cutter.surveyed) =
                    (Some(ends), Some(set_of(heard.clone())));
                heard.for_each(|node| processes[node].counted |= silent.is_none());
            }
            Step::Retain { site, by_hearsay } => {
                let permit = if by_hearsay {
                    disks.iter().any(|disk| disk.floor).then_some(0)?
                } else {
                    let ends = live.iter().map(|&site| sites[site].promise).collect::<Option<Vec<_>>>()?;
                    (!ends.contains(&true) || live.iter().all(|&site| sites[site].indexed)).then_some(())?;
                    sites[site].cutter.surveyed?
                };
                let permit = if self.follows(Rule::OwnSurvey) { permit } else { set_of(self.nodes_of(site)) };
                let rename = sites[site].indexed;
                let retained = Retained { rename, permit: if rename { 0 } else { permit } };
                (sites[site].cutter.retained, sites[site].cutter.floor) = (Some(retained), true);
                let cutter = self.cutter_of(site);
                (disks[cutter].prepared_floor, disks[cutter].floor) = (true, true);
            }
            _ => return None,
        }
        Some(())
    }

    fn sweep(&self, state: &mut State, step: Step) -> Option<()> {
        let State { disks, processes, sites, .. } = state;
        match step {
            Step::Ask(node) if processes.iter().all(|process| process.sweep.is_none()) => {
                processes[node].sweep = Some((sites[self.sites[node]].cutter.retained?, true));
                (disks[node].prepared_floor, disks[node].floor) = (true, true);
            }
            Step::Conclude(node) => {
                let (retained, is_current) = processes[node].sweep.take()?;
                let disk = &mut disks[node];
                disk.freed |= has(retained.permit, node) && !retained.rename;
                disk.unchecked = retained.rename && disk.freed;
                processes[node].swept = is_current.then_some(Retained { permit: 0, ..retained });
            }
            Step::Refill { from, to } if disks[to].unchecked && !disks[from].freed && !self.guesses() => {
                processes[to].sweep.is_none_or(|(retained, _)| retained.rename).then_some(())?;
                disks[to].freed = false;
            }
            Step::Judge(node) if processes[node].seems_old && disks[node].floor => {
                processes[node].seems_old = false;
                let is_counted = sites[0].promise == Some(true);
                disks[node].rename &= is_counted;
            }
            _ => return None,
        }
        Some(())
    }

    fn fault(&self, state: &mut State, step: Step) -> Option<()> {
        let State { disks, backup, processes, sites, facts } = state;
        let spoil = |facts: &mut Facts, node: usize| {
            facts.flushed_to.take_if(|site| usize::from(*site) == self.sites[node]);
            facts.guarded &= !(1 << node);
        };
        match step {
            // Only a backup that has the rename or lacks the bytes can do what one from the start cannot.
            Step::BackUp(node)
                if backup.is_none() && disks[node].rename != disks[node].freed && !disks[node].shown =>
            {
                *backup = Some((node as u8, disks[node]));
                return Some(());
            }
            Step::Restart { site, nodes, restored } => {
                for node in self.nodes_of(site).filter(|&node| has(nodes, node)) {
                    let had_prepared_floor = disks[node].prepared_floor;
                    if restored {
                        let own = backup.filter(|&(of, _)| usize::from(of) == node);
                        disks[node] = own.map_or(Disk::default(), |(_, disk)| disk);
                        spoil(facts, node);
                    }
                    let wrong_clock =
                        self.design == Design::Guessing { right_clocks: false } && facts.faults > 0;
                    let seems_old = self.guesses()
                        && ((had_prepared_floor && !disks[node].prepared_floor) || wrong_clock);
                    let counted = self.nodes_of(site).count() < 3;
                    processes[node] = Process { seems_old, counted, ..Process::default() };
                    facts.author.take_if(|author| usize::from(*author) == node);
                    let cutter = &mut sites[site].cutter;
                    let permits = cutter.retained.iter_mut().map(|it| &mut it.permit);
                    cutter.surveyed.iter_mut().chain(permits).for_each(|nodes| *nodes &= !(1 << node));
                }
                self.readmit(state, site, nodes);
            }
            Step::Repair { from, to } => {
                (disks[to].freed, disks[to].unchecked) = (disks[from].freed, disks[from].freed);
                processes[to].sweep = None;
                spoil(facts, to);
            }
            Step::Destroy if facts.flushed_to.is_some() && !sites[0].is_destroyed => {
                for node in self.nodes_of(0) {
                    (disks[node], processes[node]) =
                        (Disk { freed: true, ..Disk::default() }, Process::default());
                }
                (sites[0], facts.guarded) = (Site { is_destroyed: true, ..Site::default() }, 0);
                return Some(());
            }
            _ => return None,
        }
        state.facts.faults += 1;
        state.backup.take_if(|_| state.facts.faults == self.faults);
        Some(())
    }

    /// Nodes that have restarted catch up with the cutter. A new cutter has only what its own disk says, which
    /// is the worst that a majority can do.
    fn readmit(&self, state: &mut State, site: usize, restarted: Nodes) {
        let State { disks, processes, sites, .. } = state;
        let cutter = self.cutter_of(site);
        let is_minority = 2 * restarted.count_ones() < self.nodes_of(site).count() as u32;
        let others = self.nodes_of(site).filter(|&node| !has(restarted, node));
        let knowing = others.filter(|_| is_minority).map(|node| disks[node]).collect::<Vec<_>>();
        if has(restarted, cutter) {
            for disk in knowing {
                disks[cutter].prepared_floor |= disk.prepared_floor;
                disks[cutter].floor |= disk.floor;
                disks[cutter].shown |= disk.shown;
            }
            sites[site].cutter = Cutter { floor: disks[cutter].floor, ..Cutter::default() };
            sites[site].indexed &= self.nodes_of(site).any(|node| disks[node].rename);
            for node in self.nodes_of(site) {
                let process = &mut processes[node];
                (process.consented, process.swept) = (false, None);
                process.sweep.iter_mut().for_each(|(_, is_current)| *is_current = false);
            }
        }
        for node in self.nodes_of(site).filter(|&node| has(restarted, node)) {
            disks[node].prepared_floor |= disks[cutter].prepared_floor && !self.guesses();
            disks[node].shown = disks[cutter].shown;
        }
    }
}
