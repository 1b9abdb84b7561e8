//! Measures one replica: `cargo run --release -p plait-index --example speed -- files 1000000`.

mod load;

use std::time::Instant;

use anyhow::{Result, bail, ensure};
use clap::Parser;
use plait_index::Replica;
use plait_model::query::{Detail, Found, Growth, Query, Share};
use plait_model::{Change, Path, Retained};

use self::load::{Load, Timings, WRITERS, cpu, piece, put, scatter};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Options {
    #[command(subcommand)]
    job: Job,
    /// Where to make the replica's temporary folder.
    #[arg(long, global = true, default_value_os_t = std::env::temp_dir())]
    dir: std::path::PathBuf,
}

#[derive(clap::Subcommand)]
enum Job {
    /// Inserts in nested folders, look-ups of present and absent paths, and watches.
    Files { count: u64 },
    /// Surveys the blocks in use, as files are written and deleted.
    Sweeps { count: u64 },
    /// Lists one folder, and finds its mtime.
    Folder { count: u64 },
    /// Reads one file of many appends.
    Appends {
        count: u64,
        #[arg(long, default_value_t = WRITERS)]
        writers: u64,
    },
    /// Reads one file that was put in many pieces.
    Pieces { count: u64 },
}

fn main() -> Result<()> {
    let options = Options::parse();
    let dir = tempfile::tempdir_in(options.dir)?;
    let mut load = Load::new(Replica::open(dir.path())?);
    match options.job {
        Job::Files { count } => files(&mut load, count)?,
        Job::Sweeps { count } => sweeps(&mut load, count)?,
        Job::Folder { count } => folder(&mut load, count)?,
        Job::Appends { count, writers } => appends(&mut load, count, writers)?,
        Job::Pieces { count } => {
            let pieces = (0..count).map(piece).collect();
            load.write(0, "shared", &Change::Put { attrs: Default::default(), pieces }, 0)?;
            reads(&mut load, count)?;
        }
    }
    drop(load);
    let stored: u64 =
        dir.path().read_dir()?.flatten().flat_map(|file| file.metadata()).map(|m| m.len()).sum();
    let status = std::fs::read_to_string("/proc/self/status")?;
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or_default();
    println!("on disk: {} MiB; peak memory: {}", stored >> 20, peak.trim());
    Ok(())
}

fn insert(load: &mut Load, count: u64, path: impl Fn(u64) -> String) -> Result<()> {
    (0..count).try_for_each(|number| load.write(number % WRITERS, &path(number), &put(number), 0))?;
    load.view()?;
    load.settle();
    let rate = count as f64 / load.inserting().as_secs_f64();
    println!("inserts: {rate:.0} per CPU-second; longest apply {:.1?}", load.longest_apply);
    Ok(())
}

fn path(number: u64) -> String {
    let folder = scatter(number) % 100_000;
    format!("run{:02}/sample{:05}/part-{number:09}.vcf", folder % 10, folder / 10)
}

fn sweeps(load: &mut Load, count: u64) -> Result<()> {
    insert(load, count, path)?;
    let survey = |load: &mut Load| {
        let (floor, start) = (load.view()?.cut, cpu());
        let retained = Retained { floor: floor.clone(), horizon: floor.clone(), ..Retained::default() };
        ensure!(load.replica.survey(&retained.into(), &floor, &[], &Default::default())?.is_some());
        Ok(cpu() - start)
    };
    println!("the first survey: {:.1?} of CPU", survey(load)?);
    let mut times = Vec::new();
    for first in (count..).step_by(10_000).take(9) {
        for number in first..first + 10_000 {
            load.write(number % WRITERS, &path(number), &put(number), 0)?;
            if number % 10 == 0 {
                load.write(number % WRITERS, &path(scatter(number) % count), &Change::Delete, 0)?;
            }
        }
        times.push(survey(load)?);
    }
    times.sort();
    println!("after 10,000 puts and 1,000 deletes: {:.1?} of CPU", times[times.len() / 2]);
    Ok(())
}

fn files(load: &mut Load, count: u64) -> Result<()> {
    insert(load, count, path)?;
    let mut view = load.view()?;
    for (label, first) in [("present", 0), ("absent", count)] {
        let (start, mut timings, asks) = (cpu(), Timings::default(), 500_000);
        for number in 0..asks {
            let path = Path::file(path(first + scatter(number) % count))?;
            let query = Query::File { path, detail: Detail::Range { offset: 0, len: u64::MAX } };
            let found = timings.time(|| load.answer(&view, None, query))?.found;
            ensure!(matches!(found, Found::File { file, .. } if file.is_some() == (first == 0)));
        }
        println!("{label}: {:.0} per CPU-second; {timings}", asks as f64 / (cpu() - start).as_secs_f64());
    }

    let watch = |number: u32| {
        let share = Some(Share { number: number % 100, of: 100, salt: u64::from(number / 100) });
        load::ask(Query::Changes { dir: Path::default(), gaps: None, share, after: None, limit: 4096 })
    };
    let asks = (0..300).map(watch).collect::<Result<Vec<_>>>()?;
    let mut timings = Timings::default();
    for round in 0..100 {
        for number in (count + round * 1000..).take(1000) {
            load.write(number % WRITERS, &path(number), &put(number), 0)?;
        }
        let since = std::mem::replace(&mut view, load.view()?);
        let answers = timings.time(|| load.replica.answer(&view, Some(&since.cut), &[], &asks))?;
        let events = |found: &Found| match found {
            Found::Changes(page) => page.clone().unpack().map_or(0, |page| page.items.len()),
            _ => 0,
        };
        ensure!(answers.iter().map(|answer| events(&answer.found)).sum::<usize>() == 3000);
    }
    println!("300 watchers with a 1% share of 1,000 changes: {timings}");
    Ok(())
}

fn folder(load: &mut Load, count: u64) -> Result<()> {
    insert(load, count, |number| format!("flat/{:016x}.vcf", scatter(number)))?;
    let view = load.view()?;
    let (start, started, mut after, mut names) = (cpu(), Instant::now(), None, 0);
    loop {
        let query = Query::List {
            dir: Path::dir("flat")?,
            recursive: false,
            after,
            limit: 4096,
            detail: Detail::Stat,
        };
        let Found::List(page) = load.answer(&view, None, query)?.found else { bail!("not a listing") };
        let page = page.unpack()?;
        if names == 0 {
            println!("first page of {}: {:.1?}", page.items.len(), started.elapsed());
        }
        names += page.items.len() as u64;
        after = page.until;
        if after.is_none() {
            ensure!(names == count);
            println!("listing: {:.0} names per CPU-second", names as f64 / (cpu() - start).as_secs_f64());
            return folder_time(load, count);
        }
    }
}

fn folder_time(load: &mut Load, count: u64) -> Result<()> {
    let (query, view, start) = (Query::EntryTimes(vec![Path::dir("flat")?]), load.view()?, cpu());
    load.answer(&view, None, query.clone())?;
    println!("its mtime, the first time: {:.1?} of CPU", cpu() - start);
    let mut spent = Vec::new();
    for first in (count..).step_by(20).take(101) {
        (first..first + 20)
            .try_for_each(|it| load.write(it % WRITERS, &format!("flat/{it}"), &put(it), 0))?;
        let (view, start) = (load.view()?, Instant::now());
        load.answer(&view, None, query.clone())?;
        spent.push(start.elapsed());
    }
    spent.sort();
    println!("its mtime, after 20 more files: p50 {:.1?}", spent[50]);
    Ok(())
}

fn appends(load: &mut Load, count: u64, writers: u64) -> Result<()> {
    // One append in ten arrives up to 200 places late.
    let append = |load: &mut Load, number: u64| {
        let late = if number.is_multiple_of(10) { scatter(number) % 200 } else { 0 };
        load.write(number % writers, "shared", &Change::Append { pieces: vec![piece(number)] }, late)
    };
    (0..count).try_for_each(|number| append(load, number))?;
    reads(load, count)?;

    let (mut view, path) = (load.view()?, Path::file("shared")?);
    let (mut changes, mut growth) = (Timings::default(), Timings::default());
    for round in 0..300 {
        (count + round * 20..).take(20).try_for_each(|number| append(load, number))?;
        let since = std::mem::replace(&mut view, load.view()?);
        let query = Query::Changes { dir: Path::default(), gaps: None, share: None, after: None, limit: 10 };
        let found = changes.time(|| load.answer(&view, Some(&since), query))?.found;
        ensure!(matches!(found, Found::Changes(page) if page.clone().unpack()?.items.len() == 1));
        let query = Query::Growth { path: path.clone(), from: None, prepared_floor: None };
        let found = growth.time(|| load.answer(&view, Some(&since), query))?.found;
        ensure!(matches!(found, Found::Growth(Growth::Grew { pieces, .. }) if pieces.len() == 20));
    }
    println!("after 20 more appends, changes: {changes}\nand then growth: {growth}");
    Ok(())
}

/// Reads the file `shared`, which has `count` pieces of 4 KiB.
fn reads(load: &mut Load, count: u64) -> Result<()> {
    let (view, path) = (load.view()?, Path::file("shared")?);
    load.settle();
    let read = |detail, pieces: u64| {
        let found = load.answer(&view, None, Query::File { path: path.clone(), detail })?.found;
        let Found::File { file: Some(file), .. } = found else { bail!("the file is missing") };
        ensure!(file.stat.size == count * 4096 && file.pieces.len() as u64 == pieces);
        Ok(())
    };
    let start = Instant::now();
    read(Detail::Stat, 0)?;
    println!("first stat: {:.1?}", start.elapsed());
    let [mut stat, mut tail, mut run] = std::array::from_fn(|_| Timings::default());
    for round in 0..2000 {
        stat.time(|| read(Detail::Stat, 0))?;
        tail.time(|| read(Detail::Range { offset: (count - 1) * 4096, len: 4096 }, 1))?;
        let first = round * 256 % count;
        run.time(|| read(Detail::Range { offset: first * 4096, len: 1 << 20 }, (count - first).min(256)))?;
    }
    println!("stat: {stat}\ntail read: {tail}\nsequential reads of 1 MiB: {run}");
    Ok(())
}
