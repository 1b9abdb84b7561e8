//! `plait du` and `find`.

use std::io::{BufWriter, Write, stdout};

use anyhow::Result;
use bytesize::ByteSize;
use futures::TryStreamExt;
use plait_client::{Last, Matches, Moment, Path, Sums, Usage};
use plait_model::search::Filter;
use plait_net::config::{ClientConfig, parse_size};
use plait_transfer::Progress;

use super::read::find;
use super::write::parse_pair;
use crate::remote::{Reading, Remote};
use crate::show::{self, Escaped, table, with_progress};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Count the files in a directory, and add up their sizes
    Du {
        /// CONTAINER or CONTAINER/PATH
        remote: Remote,
        /// Also give each folder down to this many levels below
        #[arg(short, long, value_name = "N", default_value_t = 0)]
        depth: u8,
        /// Print one JSON object
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        reading: Reading,
    },
    /// Print CONTAINER/PATH for each file that meets all the conditions, in no order
    Find {
        /// CONTAINER or CONTAINER/PATH
        remote: Remote,
        #[command(flatten)]
        conditions: Box<Conditions>,
        /// Print exact paths, each ended by a NUL, for xargs -0
        #[arg(short = '0', long)]
        null: bool,
        #[command(flatten)]
        reading: Reading,
    },
}

#[derive(clap::Args)]
pub struct Conditions {
    /// Its last component matches this pattern, such as '*.bam'
    #[arg(long, value_name = "GLOB")]
    name: Option<String>,
    /// It has more than this many bytes, such as 10GiB
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    larger: Option<u64>,
    /// It has fewer
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    smaller: Option<u64>,
    /// Its mtime is after this time: RFC 3339, or such as "2h ago"
    #[arg(long, value_name = "TIME", value_parser = parse_mtime)]
    newer: Option<i64>,
    /// Its mtime is before this time
    #[arg(long, value_name = "TIME", value_parser = parse_mtime)]
    older: Option<i64>,
    /// It has this metadata; give it once for each key
    #[arg(long, value_name = "KEY=VALUE", value_parser = parse_pair)]
    meta: Vec<(String, String)>,
    /// This user was the last to change it
    #[arg(long, value_name = "NAME")]
    user: Option<String>,
}

fn parse_mtime(text: &str) -> Result<i64, String> {
    text.parse().map(|moment: Moment| moment.mtime())
}

impl Command {
    pub async fn run(self, config: &ClientConfig) -> Result<()> {
        match self {
            Self::Du { remote, depth, json, reading } => {
                let view = reading.open(config, &remote.container).await?;
                let top = view.through_link(find(&view, &remote, Last::Keep).await?).await?;
                let sums =
                    with_progress(async |progress| view.sums(&top, depth, |page| progress.add(page)).await);
                print_sums(&remote, &sums.await?, json)
            }
            Self::Find { remote, conditions, null, reading } => {
                let Conditions { name, larger, smaller, newer, older, meta, user } = *conditions;
                let view = reading.open(config, &remote.container).await?;
                let top = view.through_link(find(&view, &remote, Last::Keep).await?).await?;
                let matches =
                    view.search(top, Filter { name, larger, smaller, newer, older, meta }, user).await?;
                with_progress(async |progress| print_matches(&remote, matches, null, progress).await).await
            }
        }
    }
}

fn in_full(remote: &Remote, path: &Path) -> Vec<u8> {
    let slash = if path.is_root() { "" } else { "/" };
    [format!("{}{slash}", remote.container).as_bytes(), path.as_bytes()].concat()
}

fn print_sums(remote: &Remote, sums: &Sums, json: bool) -> Result<()> {
    if !json {
        let row = |(path, sum): (_, &Usage)| {
            [
                ByteSize(sum.bytes).to_string(),
                sum.files.to_string(),
                Escaped(&in_full(remote, path)).to_string(),
            ]
        };
        return show::line(table(["SIZE", "FILES", "PATH"], sums.iter().map(row)));
    }
    let mut each = sums.iter().map(|(path, sum)| {
        let mut value = show::path_json(path.as_bytes());
        (value["files"], value["bytes"]) = (sum.files.into(), sum.bytes.into());
        value
    });
    let mut top = each.next().expect("the top sorts first");
    top["folders"] = each.collect();
    show::line(top)
}

async fn print_matches(remote: &Remote, mut matches: Matches, null: bool, progress: &Progress) -> Result<()> {
    let mut out = BufWriter::new(stdout());
    while let Some((files, looked_at)) = matches.try_next().await? {
        progress.add(looked_at);
        for path in files.iter().map(|file| in_full(remote, &file.path)) {
            if null {
                out.write_all(&[&path, &b"\0"[..]].concat())
            } else {
                writeln!(out, "{}", Escaped(&path))
            }?;
        }
        out.flush()?;
    }
    Ok(())
}
