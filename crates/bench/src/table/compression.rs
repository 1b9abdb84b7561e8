//! The row that shows what compression at the writer costs and saves.

use anyhow::{Result, ensure};
use bytes::Bytes;

use super::rig::Rig;
use super::site::{PATIENCE, timed};
use crate::{genomics, noise};

const MBIT: f64 = 400.0;
/// A name, and what it makes of a number.
type Named<T> = (&'static str, fn(usize) -> T);
const SIZES: [Named<usize>; 3] = [
    ("4k", |_| 4096),
    ("mixed", |number| (4096.0 * 16_f64.powf(number as f64 * 0.618 % 1.0)) as usize),
    ("large", |_| usize::MAX),
];

pub async fn each(rig: &Rig<'_>) -> Result<()> {
    let len = rig.shrunk(400_000_000) as usize;
    let kinds: [Named<Vec<u8>>; 3] =
        [("VCF", genomics::vcf), ("FASTQ", genomics::fastq), ("random", |len| noise::make(0, len))];
    for (kind, make) in kinds {
        let data = Bytes::from(make(len));
        for (name, size) in SIZES {
            let (mut rest, mut files) = (data.clone(), Vec::new());
            while !rest.is_empty() {
                files.push(rest.split_to(size(files.len()).min(rest.len())));
            }
            measure(rig, &format!("{kind}, {name}"), &files).await?;
        }
    }
    Ok(())
}

async fn measure(rig: &Rig<'_>, name: &str, files: &[Bytes]) -> Result<()> {
    let cluster = rig.two_sites(Vec::new(), Some(MBIT))?;
    let session = cluster.site("arden")?.connect().await?;
    let (paths, bytes) = (
        (0..files.len()).map(|number| format!("{}/{number}", number % 100)),
        files.iter().map(Bytes::len).sum::<usize>() as f64,
    );
    let say = |what: &str, value, unit| rig.say(format!("{name}: {what}"), value, unit);

    let before = cluster.cpu_s()?;
    let ((), put_s) = timed(session.put_many(paths.clone().zip(files.iter().cloned()))).await?;
    let ((), flush_s) = timed(session.flush(PATIENCE)).await?;
    let written = cluster.cpu_s()?;
    let shipped: u64 = cluster.traffic()?.iter().map(|way| way.bytes).sum();
    let read = session.latest().get_many(paths).await?;
    let after = cluster.cpu_s()?;
    ensure!(read.iter().map(Option::as_ref).eq(files.iter().map(Some)), "get_many gave wrong bytes");

    say("put_many", bytes / 1e6 / put_s, "MB/s")?;
    say(&format!("put_many and flush over {MBIT} Mbit/s"), bytes / 1e6 / (put_s + flush_s), "MB/s")?;
    say("bytes shipped, which each copy also stores", 100.0 * shipped as f64 / bytes, "%")?;
    say("client CPU to write", (written.1 - before.1) * 1e9 / bytes, "s/GB")?;
    say("node CPU to write four copies", (written.0 - before.0) * 1e9 / bytes, "s/GB")?;
    say("node CPU to read", (after.0 - written.0) * 1e9 / bytes, "s/GB")
}
