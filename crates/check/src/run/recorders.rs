//! The recording processes of a run.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use async_process::{Child, Command};
use plait_dev::{Cluster, Program};
use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process, kill_process_group};

use super::{Options, access};
use crate::history::{Contest, Ending, Event};
use crate::{log, record};

/// The runner stops its recorders. If it dies, they end by themselves this long after the run should have.
const SPARE_SECONDS: u32 = 900;

/// The exit code of `plait run` when a write was not saved.
const UNSAVED: i32 = 125;
/// The name of the mounts that take part in the main workload.
const MOUNT: &str = "mount";

pub struct Recorder {
    program: Program,
    options: Options,
    clients: Vec<PathBuf>,
    /// Its records are named after this, with the number of the start.
    stem: PathBuf,
    /// Where it has a mount made to work through.
    mount: Option<PathBuf>,
    /// The file that names its S3 endpoints.
    s3: Option<PathBuf>,
    /// Its site is destroyed, or may have lost its writes.
    is_stranded: bool,
    starts: u32,
    child: Option<Child>,
}

impl Recorder {
    fn launch(
        program: &Program,
        options: &Options,
        clients: Vec<PathBuf>,
        stem: PathBuf,
        mount: Option<PathBuf>,
        s3: Option<PathBuf>,
    ) -> Result<Self> {
        let (program, options) = (program.clone(), options.clone());
        let mut recorder =
            Self { program, options, clients, stem, mount, s3, is_stranded: false, starts: 0, child: None };
        recorder.start().map(|()| recorder)
    }

    /// One process for each site, and one with sessions at all, whose tokens outrun the WAN. The
    /// former have limited credentials. If the options ask for it, one more at each site works through S3.
    pub fn start_all(
        cluster: &Cluster,
        records: &Path,
        options: &Options,
        program: &Program,
    ) -> Result<Vec<Self>> {
        let sites = cluster.sites()?;
        let local = sites.iter().map(|site| (site.as_str(), std::slice::from_ref(site)));
        let start = |(name, sites): (&str, &[String])| {
            let client = if sites.len() == 1 { access::limited_client } else { Cluster::client_file };
            let clients = sites.iter().map(|site| client(cluster, site)).collect();
            Self::launch(program, options, clients, records.join(name), None, None)
        };
        let through_s3 = sites.iter().filter(|_| options.s3).map(|site| {
            let (clients, stem) = (vec![cluster.client_file(site)], records.join(format!("s3-{site}")));
            Self::launch(program, options, clients, stem, None, Some(cluster.s3_env_file(site)))
        });
        local.chain([("everywhere", &sites[..])]).map(start).chain(through_s3).collect()
    }

    /// If the options ask for them, three processes for each site, each under `plait run`, of which two contend.
    /// They come before all others, since a record cannot tell when a mount's session opened.
    pub fn start_mounts(
        cluster: &Cluster,
        records: &Path,
        options: &Options,
        program: &Program,
    ) -> Result<Vec<Self>> {
        let start = |(site, kind): (&String, &str)| {
            let (name, clients) = (format!("{kind}-{site}"), vec![cluster.client_file(site)]);
            let (stem, dir) = (records.join(&name), records.with_file_name(name));
            std::fs::create_dir(&dir)?;
            let mut recorder = Self::launch(program, options, clients, stem, Some(dir), None)?;
            while !recorder.stem.with_extension("1").exists() {
                let ended = recorder.child.as_mut().map(Child::try_status).transpose()?.flatten();
                ensure!(ended.is_none(), "the mount at {site} did not start");
                std::thread::sleep(Duration::from_millis(20));
            }
            Ok(recorder)
        };
        let sites = cluster.sites()?;
        let all = sites.iter().flat_map(|site| [MOUNT, "contender1", "contender2"].map(|kind| (site, kind)));
        all.filter(|_| options.mounts).map(start).collect()
    }

    pub fn start(&mut self) -> Result<()> {
        self.starts += 1;
        let workload = &self.options.workload;
        let mut command = self.program.command();
        command.process_group(0);
        let mut command = Command::from(command);
        if let Some(dir) = &self.mount {
            let plait = self.program.command();
            command.arg("--config").args(&self.clients).args(["run", "--timeout=8"]);
            command.arg(record::container(self.options.seed)).arg(dir);
            command.stderr(std::fs::File::create(dir.with_extension("log"))?);
            command.arg("--").arg(plait.get_program()).args(plait.get_args());
        }
        command.args(["check", "record"]).args(&self.clients);
        command.args(self.mount.iter().flat_map(|dir| [Path::new("--mount"), dir]));
        command.args(self.s3.iter().flat_map(|file| [Path::new("--s3"), file]));
        command.args(self.contends().then_some("--contend"));
        command.arg("--output").arg(self.stem.with_extension(self.starts.to_string()));
        command.arg(format!("--seed={}", self.options.seed));
        command.arg(format!("--seconds={}", workload.seconds.saturating_add(SPARE_SECONDS)));
        command.arg(format!("--rate={}", workload.rate)).arg(format!("--sessions={}", workload.sessions));
        self.child = Some(
            command
                .stdin(Stdio::null())
                .kill_on_drop(self.mount.is_none())
                .spawn()
                .context("starting a recorder")?,
        );
        Ok(())
    }

    pub fn contends(&self) -> bool {
        let name = self.mount.as_ref().and_then(|dir| dir.file_name()?.to_str());
        name.is_some_and(|name| !name.starts_with(MOUNT))
    }

    pub fn strand(&mut self, site: &str) {
        self.is_stranded |= self.stem.to_string_lossy().ends_with(&format!("-{site}"));
    }

    /// `plait run` passes SIGTERM on to its recorder, and cannot do so with the others.
    pub fn signal(&self, signal: Signal) -> Result<()> {
        let pid = self.child.as_ref().and_then(|child| Pid::from_raw(child.id() as i32));
        let send = if signal == Signal::TERM { kill_process } else { kill_process_group };
        Ok(pid.map_or(Ok(()), |pid| send(pid, signal))?)
    }

    pub async fn kill(&mut self) -> Result<()> {
        if let Some(mut child) = self.child.take() {
            ensure!(child.try_status()?.is_none(), "the recorder {} ended by itself", self.stem.display());
            child.kill()?;
            child.status().await?;
        }
        Ok(())
    }

    /// Lets each finish the calls that it is in. Returns a complaint for each that failed.
    pub async fn stop_all(all: &mut [Self]) -> Result<Vec<String>> {
        all.iter().try_for_each(|recorder| recorder.signal(Signal::TERM))?;
        let mut complaints = Vec::new();
        for recorder in all {
            if let Some(mut child) = recorder.child.take() {
                let status = child.status().await?;
                let ending = format!("the recorder {} ended with {status}", recorder.stem.display());
                complaints.extend(match &recorder.mount {
                    Some(mount) if status.code() == Some(UNSAVED) => recorder
                        .false_alarm(mount)?
                        .map(|loss| format!("{ending}, and told no program: {loss}")),
                    _ => (!status.success()).then_some(ending),
                });
            }
        }
        Ok(complaints)
    }

    /// A loss that the mount has reported, though its programs were not told of it.
    fn false_alarm(&self, mount: &Path) -> Result<Option<String>> {
        let mut told = Vec::new();
        log::read(&self.stem.with_extension(self.starts.to_string()), |entry| {
            match entry.event {
                Event::Failed { call, error } if !call.contains("read") && !call.contains("listing") => {
                    told.push(error)
                }
                Event::Contest(Contest::Created { ending: Ending::Beaten, .. }) => {
                    told.push(Errno::STALE.to_string())
                }
                _ => {}
            }
            Ok(())
        })?;
        let said = std::fs::read_to_string(mount.with_extension("log"))?;
        Ok(untold(&said, &told, self.is_stranded).map(String::from))
    }
}

/// The first loss in a mount's log for which none of its programs' writes got the matching error.
fn untold<'a>(said: &'a str, told: &[String], is_stranded: bool) -> Option<&'a str> {
    let losses = said.lines().filter(|line| line.contains("saved: "));
    losses.chain([said.lines().last().unwrap_or("nothing")]).find(|line| {
        let causes = [
            ("while it was open", Errno::STALE),
            ("quota exceeded", Errno::DQUOT),
            ("no space", Errno::NOSPC),
        ];
        let errno = causes.iter().find(|(words, _)| line.contains(words)).map_or(Errno::IO, |it| it.1);
        !(told.contains(&errno.to_string()) || is_stranded && errno == Errno::IO)
    })
}

impl Drop for Recorder {
    /// A mount that is killed stays in the way, so it is asked to end.
    fn drop(&mut self) {
        let _ = self.signal(Signal::TERM).and_then(|()| self.signal(Signal::CONT));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_failed_write_excuses_no_loss_of_another_kind() {
        let stale =
            r#"a write may not have been saved: "f" was replaced, deleted or renamed while it was open"#;
        let full = r#"plait: not all writes were saved: "g": quota exceeded: container c may hold 1 bytes"#;
        let ended = "plait: the session has ended: its site has lost its disks";
        let told = [std::io::Error::from(Errno::DQUOT).to_string()];
        assert_eq!(untold(full, &told, false), None);
        assert_eq!(untold(full, &[], true), Some(full));
        assert_eq!(untold(&format!("{stale}\n{full}"), &told, true), Some(stale));
        assert_eq!(untold(ended, &told, false), Some(ended));
        assert_eq!(untold(ended, &[], true), None);
    }
}
