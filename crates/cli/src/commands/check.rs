//! `plait check`: the black-box history checker.

use std::io::{BufWriter, Write, stdout};
use std::path::PathBuf;

use anyhow::Result;
use plait_check::record::{self, Final, Target, Through, Workload};
use plait_check::verify::{self, Report};
use plait_check::{log, run};

use crate::Context;
use crate::remote::block_on;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Record and verify a run with faults, on a temporary cluster on this machine
    Run(run::Options),
    /// Run a randomized workload, and record every call and result
    Record {
        #[command(flatten)]
        target: Target,
        #[command(flatten)]
        workload: Workload,
        #[command(flatten)]
        through: Through,
    },
    /// Record a site's final state, once all workloads and faults have ended
    Final {
        #[command(flatten)]
        target: Target,
        #[command(flatten)]
        options: Final,
    },
    /// Check all records of a run against every rule
    Verify {
        #[arg(required = true, value_name = "RECORD")]
        records: Vec<PathBuf>,
        /// A site that is gone for good, so that only its flushed writes must survive; repeat for more
        #[arg(long, value_name = "SITE")]
        destroyed: Vec<String>,
    },
    /// Print records as text, an event a line
    Show {
        #[arg(required = true, value_name = "RECORD")]
        records: Vec<PathBuf>,
    },
}

impl Command {
    pub fn run(self, context: &Context) -> Result<u8> {
        match self {
            Self::Run(options) => return print(&block_on(run::run(&options, &context.program))?),
            Self::Verify { records, destroyed } => return print(&verify::verify(&records, &destroyed)?),
            Self::Record { target, workload, through } => {
                block_on(record::record(&target, &workload, &through))?
            }
            Self::Final { target, options } => block_on(record::read_final(&target, &options))?,
            Self::Show { records } => {
                let mut out = BufWriter::new(stdout());
                for record in records {
                    log::read(&record, |entry| Ok(writeln!(out, "{entry}")?))?;
                }
                out.flush()?;
            }
        }
        Ok(0)
    }
}

fn print(report: &Report) -> Result<u8> {
    write!(stdout(), "{report}")?;
    Ok(u8::from(!report.passed()))
}
