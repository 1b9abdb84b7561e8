//! What all parts of a run agree on, and how the work is divided among them.

use std::ops::Range;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::value_parser;
use plait_client::Share;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::workload;

const READERS: u32 = 10;
const PATIENCE: u32 = 180;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub enum Size {
    /// 4 KiB
    #[value(name = "4k")]
    #[serde(rename = "4k")]
    Small,
    /// Log-uniform from 4 to 64 KiB
    #[serde(rename = "mixed")]
    Mixed,
}

impl Size {
    pub fn name(self) -> &'static str {
        match self {
            Self::Small => "4k",
            Self::Mixed => "mixed",
        }
    }

    /// The size at a place between 0 and 1 in the distribution, which only mixed sizes draw.
    pub fn bytes(self, place: impl FnOnce() -> f64) -> usize {
        match self {
            Self::Small => 4096,
            Self::Mixed => (4096.0 * (4.0 * place()).exp2()) as usize,
        }
    }

    pub fn mean_bytes(self) -> f64 {
        match self {
            Self::Small => 4096.0,
            Self::Mixed => (65536.0 - 4096.0) / 16f64.ln(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, clap::Args)]
pub struct Load {
    /// Writers at all sites together, each with its own session
    #[arg(long, value_name = "N", default_value_t = 192, value_parser = value_parser!(u32).range(1..=1_000_000))]
    pub writers: u32,
    /// Creates and appends a second, from all writers together; 0 for as fast as possible
    #[arg(long, value_name = "R", default_value_t = 5000)]
    pub rate: u32,
    /// The size of each write
    #[arg(long, default_value = "4k")]
    pub size: Size,
    /// The length of the timed window
    #[arg(long, value_name = "S", default_value_t = 30, value_parser = value_parser!(u32).range(1..=36_000))]
    pub seconds: u32,
    /// Make each writer's writes fall due this many at a time, at the same average rate
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u32).range(1..=256))]
    pub burst: u32,
    /// Watching readers at each site
    #[arg(long, value_name = "N", default_value_t = READERS, value_parser = value_parser!(u32).range(1..=10_000))]
    pub readers: u32,
    /// The percentage of files that each site's readers read [default: 1, or enough to cover every writer]
    #[arg(long, value_name = "PERCENT", value_parser = percent)]
    pub sample: Option<f64>,
    /// The percentage of files whose bytes each site checks afterwards
    #[arg(long, value_name = "PERCENT", default_value_t = 100.0, value_parser = percent)]
    pub verify: f64,
    /// Freeze this percentage of the writers for the last four fifths, and time only the others
    #[arg(long, value_name = "PERCENT", default_value_t = 0, value_parser = value_parser!(u32).range(..100))]
    pub stopped: u32,
    /// Seconds to wait, after the window, for each site to show everything
    #[arg(long, value_name = "S", default_value_t = PATIENCE, value_parser = value_parser!(u32).range(1..=3600))]
    pub patience: u32,
    /// Commit each create by a rename, give each reader a folder to watch or list, and have a tenth of the writers read
    /// another site's file before each create
    #[arg(long)]
    pub workflow: bool,
}

impl Load {
    /// 4 KiB writes, with the command line's defaults.
    pub fn new(writers: u32, rate: u32, seconds: u32) -> Self {
        let (size, readers, patience) = (Size::Small, READERS, PATIENCE);
        Self {
            writers,
            rate,
            size,
            seconds,
            burst: 1,
            readers,
            sample: None,
            verify: 100.0,
            stopped: 0,
            patience,
            workflow: false,
        }
    }
}

fn percent(text: &str) -> Result<f64, &'static str> {
    let percent = text.parse().ok().filter(|percent| (0.01..=100.0).contains(percent));
    percent.ok_or("give a number from 0.01 to 100")
}

/// A site, and how many of the run's parts are there.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SiteParts {
    pub name: String,
    pub parts: u32,
}

impl FromStr for SiteParts {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(name, parts): (&str, &str)| {
            let parts = parts.parse().ok().filter(|parts| (1..=10_000).contains(parts))?;
            Some(Self { name: name.into(), parts })
        };
        text.split_once('=').and_then(parse).ok_or("give a site and its number of parts, as in arden=10")
    }
}

/// Parts are numbered from zero, site after site, and so are the writers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    pub run: String,
    pub load: Load,
    pub sites: Vec<SiteParts>,
}

impl Plan {
    pub fn container(&self) -> String {
        format!("handoff-{}", self.run)
    }

    pub fn window(&self) -> Duration {
        Duration::from_secs(self.load.seconds.into())
    }

    pub fn patience(&self) -> Duration {
        Duration::from_secs(self.load.patience.into())
    }

    /// Makes this many parts of each.
    pub fn divide(&mut self, processes: u32) {
        self.sites.iter_mut().for_each(|site| site.parts *= processes);
    }

    pub fn parts(&self) -> u32 {
        self.sites.iter().map(|site| site.parts).sum()
    }

    pub fn parts_at(&self, site: usize) -> Range<u32> {
        let first = self.sites[..site].iter().map(|site| site.parts).sum();
        first..first + self.sites[site].parts
    }

    pub fn site_of(&self, part: u32) -> Result<usize> {
        ensure!(part < self.parts(), "there is no part {part}: they are numbered 0 to {}", self.parts() - 1);
        Ok((0..).take_while(|&site| self.parts_at(site).end <= part).count())
    }

    pub fn writers_of(&self, parts: Range<u32>) -> Range<u32> {
        let first = |part| (u64::from(part) * u64::from(self.load.writers) / u64::from(self.parts())) as u32;
        first(parts.start)..first(parts.end)
    }

    /// The part that runs each of a site's readers. They are spread evenly.
    pub fn reader_parts(&self, site: usize) -> impl Iterator<Item = u32> + use<> {
        let (parts, readers) = (self.parts_at(site), self.load.readers as usize);
        (0..readers).map(move |reader| parts.start + ((2 * reader + 1) * parts.len() / (2 * readers)) as u32)
    }

    /// A writer's rate against the average: ten for one in a hundred, and a little under one for the rest.
    pub fn weight(&self, writer: u32) -> f64 {
        let (all, hot) = (f64::from(self.load.writers), f64::from(self.load.writers / 100));
        if writer % 100 == 99 { 10.0 } else { (all - 10.0 * hot) / (all - hot) }
    }

    /// A writer's writes a second; `None` for as fast as possible.
    pub fn rate_of(&self, writer: u32) -> Option<f64> {
        let Load { rate, writers, .. } = self.load;
        (rate > 0).then(|| self.weight(writer) * f64::from(rate) / f64::from(writers))
    }

    pub fn is_stopped(&self, writer: u32) -> bool {
        writer % 100 < self.load.stopped
    }

    /// The files that the readers look for. Only readers, and the reckoning afterwards, may ask.
    pub fn sample(&self) -> Sample {
        /// Stands in for the unknown rate of an unpaced run.
        const GUESS: u32 = 20_000;
        let Load { writers, rate, seconds, readers, sample, .. } = self.load;
        let writes = f64::from(if rate == 0 { GUESS } else { rate }) * f64::from(seconds);
        let wanted = f64::from((8 * writers).max(2000));
        let fraction = sample.map_or((wanted / writes).clamp(0.01, 1.0), |percent| percent / 100.0);
        let of = (f64::from(readers) / fraction) as u32;
        let folders = self.load.workflow.then(|| workload::folders_with(fraction, readers));
        Sample { readers, of, salt: xxh3_64_with_seed(self.run.as_bytes(), 1), folders }
    }
}

/// One share of all paths for each reader, or one folder. It is the same at every site.
pub struct Sample {
    readers: u32,
    of: u32,
    salt: u64,
    folders: Option<Range<u32>>,
}

impl Sample {
    pub fn share(&self, reader: u32) -> Share {
        Share { number: reader, of: self.of, salt: self.salt }
    }

    pub fn folder(&self, reader: u32) -> Option<String> {
        self.folders.as_ref().map(|all| workload::folder(all.start + reader % all.len() as u32))
    }

    pub fn includes(&self, container: &str, path: &[u8]) -> bool {
        (0..self.readers).any(|reader| match self.folder(reader) {
            Some(folder) => path.strip_prefix(folder.as_bytes()).is_some_and(|rest| rest.starts_with(b"/")),
            None => self.share(reader).includes(container, path),
        })
    }

    pub fn percent(&self) -> f64 {
        100.0 * self.folders.clone().map_or(f64::from(self.readers) / f64::from(self.of), workload::part_in)
    }
}
