//! The one-machine table. Each row measures on temporary clusters of its own.

mod batching;
mod burst;
mod bystanders;
mod churn;
mod commits;
mod compression;
mod finding;
mod footprint;
mod fresh;
mod growth;
mod long_files;
mod mount;
mod operations;
mod pasts;
mod reclaim;
mod rig;
mod site;
mod slowest;
mod soak;
mod stragglers;
mod thin;
mod uneven;

use anyhow::{Context, Result};
use clap::ValueEnum;
use plait_dev::Program;
use rig::Rig;
pub use rig::Settings;
pub use soak::Soak;

use crate::handoff::Size;
use crate::{Figure, Pool, limit};

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Row {
    /// The bare limit of the disk
    Limit,
    /// Search for the fresh rate of 4 KiB writes
    Fresh,
    /// Search for the fresh rate of 4 to 64 KiB writes
    FreshMixed,
    /// Search for the fresh rate of the hand-off with --workflow
    Workflow,
    /// A put and a rename against a put
    Commit,
    /// Visibility at a tenth of the fresh rate
    Visibility,
    /// Visibility with 1%, 10% and 50% of the writers stopped
    Stopped,
    /// The others' visibility while one lane is throttled
    Crawl,
    /// Visibility while one node is paused most of the time
    Flapping,
    /// Visibility beside one hog, and six, on thin links
    Hog,
    /// Early and ordinary readers of a hog's burst on a capped link
    BurstHog,
    /// The same when 100 writers alike make the burst
    BurstAll,
    /// Bursts of four times a thin link, beside light writers
    ThinLink,
    /// The same bursts on a wide link that the operator has capped
    CappedLink,
    /// The longest gaps when a node dies or pauses
    Failover,
    /// Verified single gets by 192 readers
    Gets,
    /// A lone writer's acknowledgement against a bare sync, and flush
    Lone,
    /// Look-ups against the number of writers
    Writers,
    /// Look-ups and memory against the number of files
    Files,
    /// Stat and tail read against the number of appends
    Appends,
    /// Listing a folder of 10 million files
    Folder,
    /// du and find over 10 million files
    Finding,
    /// Each operation on its own
    Operations,
    /// Copying into a mount and reading again; needs FUSE, rsync, samtools, sqlite3 and pandas
    Mount,
    /// What compression costs and saves, on VCF, FASTQ and random data
    Compression,
    /// Syncs and WAN messages for each write against load; needs root, perf and ss
    Batching,
    /// One file read by everyone
    HotRead,
    /// One file appended to by 6,000 writers
    HotAppend,
    /// 2,000 watchers at a site
    Watchers,
    /// 100,000 short sessions
    ShortSessions,
    /// A step that lists a million one-shot writers' files and then writes
    Gather,
    /// Listing and stat after 10 million names were deleted
    DeletedNames,
    /// Reading 1.9 GB that 64 writers wrote at offsets
    Filled,
    /// Reading a file of 300,000 patches
    Patched,
    /// A log that 100,000 sessions appended to
    SharedLog,
    /// Copying and renaming a log of 1.1 million appends
    LongRename,
    /// `plait cp -r` of what is there already
    CopyAgain,
    /// An unrelated write behind 20,000 steps that wait for an upload
    HeldBack,
    /// A site catches up with 128,000 sessions that read from one another
    Backlog,
    /// Traffic and CPU time at ease after 120 restarts
    Restarts,
    /// How soon deleted bytes are free
    Reclaim,
    /// The servers' CPU time for each write, with and without reclaiming
    ReclaimCost,
    /// The same for writers that delete a file for each that they put
    ReclaimChurn,
    /// The fresh rate beside deletes, with and without reclaiming
    ReclaimFresh,
    /// The slowest puts and gets during compaction and during repair
    Slowest,
}

/// Measures `rows`, or all of them, and hands each figure to `print` as soon as it is known.
pub async fn run(
    settings: Settings,
    rows: &[Row],
    program: Program,
    pool: Pool,
    print: &dyn Fn(Figure) -> Result<()>,
) -> Result<()> {
    let rig = Rig::new(settings, program, pool, print)?;
    for &row in if rows.is_empty() { Row::value_variants() } else { rows } {
        measure(&rig, row).await.with_context(|| format!("the row {row:?} failed"))?;
    }
    Ok(())
}

async fn measure(rig: &Rig<'_>, row: Row) -> Result<()> {
    match row {
        Row::Limit => {
            let figures = limit::disk(&rig.settings.dir, 9, rig.window())?;
            figures.into_iter().try_for_each(rig.print)
        }
        Row::Fresh => fresh::search(rig, Size::Small).await.map(drop),
        Row::FreshMixed => fresh::search(rig, Size::Mixed).await.map(drop),
        Row::Workflow => commits::workflow(rig).await,
        Row::Commit => commits::against_puts(rig).await,
        Row::Visibility => fresh::visibility(rig).await,
        Row::Stopped => stragglers::stopped(rig).await,
        Row::Crawl => stragglers::crawl(rig).await,
        Row::Flapping => stragglers::flapping(rig).await,
        Row::Hog => thin::hogs(rig).await,
        Row::ThinLink => thin::bursts(rig, false).await,
        Row::CappedLink => thin::bursts(rig, true).await,
        Row::BurstHog => burst::compare(rig, "a hog", 1).await,
        Row::BurstAll => burst::compare(rig, "100 writers", 100).await,
        Row::Failover => stragglers::failover(rig).await,
        Row::Gets => operations::gets(rig).await,
        Row::Lone => operations::lone(rig).await,
        Row::Operations => operations::each(rig).await,
        Row::Mount => mount::each(rig),
        Row::Compression => compression::each(rig).await,
        Row::Batching => batching::each(rig).await,
        Row::Writers => growth::writers(rig).await,
        Row::Files => growth::files(rig).await,
        Row::Appends => growth::appends(rig).await,
        Row::Finding => finding::row(rig).await,
        Row::Folder => growth::folder(rig).await,
        Row::HotRead => uneven::hot_read(rig).await,
        Row::HotAppend => uneven::hot_append(rig).await,
        Row::Watchers => uneven::watchers(rig).await,
        Row::ShortSessions => uneven::short_sessions(rig).await,
        Row::Gather => uneven::gather(rig).await,
        Row::DeletedNames => pasts::deleted_names(rig).await,
        Row::Filled => long_files::filled(rig).await,
        Row::Patched => long_files::patched(rig).await,
        Row::SharedLog => long_files::shared(rig).await,
        Row::LongRename => long_files::renamed(rig).await,
        Row::CopyAgain => pasts::copy_again(rig).await,
        Row::HeldBack => pasts::held_back(rig).await,
        Row::Backlog => pasts::backlog(rig).await,
        Row::Restarts => pasts::restarts(rig).await,
        Row::Reclaim => reclaim::delay(rig).await,
        Row::ReclaimCost => reclaim::cost(rig).await,
        Row::ReclaimChurn => reclaim::churn_cost(rig).await,
        Row::ReclaimFresh => reclaim::fresh_rates(rig).await,
        Row::Slowest => slowest::each(rig).await,
    }
}
