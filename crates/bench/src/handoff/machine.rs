//! One machine's share of a run on many: one part, or several in processes of their own.

use std::fs;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Result, ensure};
use plait_dev::Program;
use serde::{Deserialize, Serialize};

use super::outcome::Outcome;
use super::part::Part;
use super::plan::Plan;
use crate::Pool;
use crate::clock::Clock;
use crate::usage::{Usage, Whole};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Assignment {
    pub plan: Plan,
    pub part: u32,
    pub client_file: PathBuf,
    pub start: SystemTime,
    pub threads: Option<NonZeroUsize>,
    /// The local processes whose cost it reports.
    pub servers: Vec<u32>,
}

impl Assignment {
    /// Divides every part of the run into `processes`. This process performs the first of its own, and
    /// `plait bench process` the others.
    pub async fn perform_in(mut self, processes: u32, program: &Program) -> Result<Outcome> {
        self.plan.site_of(self.part)?;
        let (machine, clock) = (self.part, Clock::starting_at(self.start)?);
        self.plan.divide(processes);
        self.part *= processes;
        let scratch = tempfile::tempdir()?;
        let start = |process: u32| {
            let file = scratch.path().join(process.to_string());
            let theirs = Self { part: self.part + process, servers: Vec::new(), ..self.clone() };
            fs::write(&file, postcard::to_stdvec(&theirs)?)?;
            let mut command = async_process::Command::from(program.command());
            Ok((command.args(["bench", "process"]).arg(&file).kill_on_drop(true).spawn()?, file))
        };
        let children = (1..processes).map(start).collect::<Result<Vec<_>>>()?;
        let (whole, own) = tokio::try_join!(Whole::measure(clock, self.plan.window()), self.perform())?;
        let mut outcomes = vec![own];
        for (mut child, file) in children {
            // One that failed has said why, and the report counts it as absent.
            if child.status().await?.success() {
                outcomes.push(Outcome::load(&file)?);
            }
        }
        let mut outcome = Outcome::merge(outcomes.into_iter().map(Ok))?;
        outcome.tally.on_machine(machine, outcome.tally.usage.clone(), whole);
        Ok(outcome)
    }

    /// Performs the assignment in `file`, and replaces it with the outcome.
    pub async fn perform_file(file: &Path) -> Result<()> {
        postcard::from_bytes::<Self>(&fs::read(file)?)?.perform().await?.save(file)
    }

    async fn perform(self) -> Result<Outcome> {
        let (clock, window) = (Clock::starting_at(self.start)?, self.plan.window());
        ensure!(clock.now() < window, "the run's window is over already; give a start time in the future");
        let config = plait_client::load_config(&self.client_file)?;
        let part = Part::connect(self.plan, self.part, config, Pool::new(self.threads)?).await?;
        let late = clock.now();
        let usage = Usage::measure(clock, window, &self.servers, None);
        let (outcome, usage) = tokio::join!(tokio::spawn(part.run(clock)), usage);
        let mut outcome = outcome?;
        outcome.tally.usage = usage;
        if !late.is_zero() {
            outcome.tally.errors.note(1, format_args!("part {} connected {late:.1?} late", self.part));
        }
        Ok(outcome)
    }
}
