//! The row that times ordinary tools in a mount, against the same in a local folder.

use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

use super::rig::Rig;
use crate::noise;

/// A name, a line for `sh` that is not timed, and one that is. Both run in the folder, with the inputs in `$IN`.
const JOBS: [(&str, &str, &str); 6] = [
    ("untar", "", r#"tar -xf "$IN/tree.tar""#),
    ("cp -a", "", r#"cp -a "$IN/tree" cp"#),
    ("rsync -a", "", r#"rsync -a "$IN/tree" rsync"#),
    (
        "samtools faidx, again",
        r#"cp "$IN"/ref.fa* .; sleep 1; job"#,
        r#"samtools faidx ref.fa -r "$IN/regions""#,
    ),
    (
        "SQLite look-ups, again",
        r#"cp "$IN/ref.db" .; sleep 1; job"#,
        r#"sqlite3 -readonly ref.db <"$IN/queries""#,
    ),
    (
        "import pandas, again",
        r#"cp -a "$(python3 -c 'import pandas; print(*pandas.__path__)')" .; sleep 1; job"#,
        "python3 -c 'import pandas'",
    ),
];

/// Makes the other inputs, with `$1` thousand bases and bytes.
const INPUTS: &str = r#"
    tar -cf tree.tar tree
    (echo '>1'; head -c "$1"000 /dev/urandom | tr -c ACG T | fold -w 60) >ref.fa
    samtools faidx ref.fa
    shuf -r -n "$1" -i 1-$(($1 * 1000 - 100)) | awk '{ print "1:" $1 "-" $1 + 99 }' >regions
    sqlite3 ref.db "create table t as select randomblob(1000) as row from generate_series(1, $1)"
    (echo 'begin;'; shuf -r -n "$1" -i 1-"$1" | sed 's/.*/select length(row) from t where rowid = &;/') >queries
"#;

pub fn each(rig: &Rig<'_>) -> Result<()> {
    let (cluster, files) = (rig.one_site()?, rig.shrunk(100_000));
    let [inputs, local, mount] = ["inputs", "local", "mount"].map(|name| cluster.dir().join(name));
    [&local, &mount].into_iter().try_for_each(fs::create_dir)?;
    for number in 0..files {
        let dir = inputs.join(format!("tree/{}", number / 100));
        fs::create_dir_all(&dir)?;
        fs::write(dir.join(number.to_string()), noise::make(number, 4096))?;
    }
    let made =
        Command::new("sh").args(["-ec", INPUTS, "sh", &files.to_string()]).current_dir(&inputs).status()?;
    ensure!(made.success(), "could not make the inputs");
    for (name, before, job) in JOBS {
        let script =
            format!("cd \"$1\"; job() {{ {job} >/dev/null; }}\n{before}\ndate +%s.%N; job; date +%s.%N");
        let mut mounted = rig.program.command();
        mounted.arg("--config").arg(cluster.client_file("arden")).args(["run", "bench"]).arg(&mount);
        let seconds = time(mounted.args(["--", "sh"]), &script, &mount, &inputs)?;
        let locally = time(&mut Command::new("sh"), &script, &local, &inputs)?;
        rig.say(format!("{name} in a mount, {files} files or look-ups"), seconds, "s")?;
        rig.say("  against a local folder", seconds / locally, "x")?;
    }
    Ok(())
}

/// The seconds between the two times that `script` prints.
fn time(shell: &mut Command, script: &str, dir: &Path, inputs: &Path) -> Result<f64> {
    let (dir, inputs) = (dir.canonicalize()?, inputs.canonicalize()?);
    let output =
        shell.args(["-ec", script, "sh"]).arg(dir).env("IN", inputs).stderr(Stdio::inherit()).output()?;
    ensure!(output.status.success(), "this failed: {script}");
    let times = String::from_utf8(output.stdout)?;
    let (began, ended) = times.trim().split_once('\n').context("the job printed no times")?;
    Ok(ended.parse::<f64>()? - began.parse::<f64>()?)
}
