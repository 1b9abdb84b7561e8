//! This process's children, from a `/proc` that may be an outer PID namespace's, where they have other numbers.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal};

pub struct Child {
    /// In this process's namespace.
    pub pid: Pid,
    status: Status,
}

impl Child {
    pub fn name(&self) -> &str {
        self.status.field("Name").unwrap_or_default()
    }

    pub fn ignores(&self, signal: Signal) -> bool {
        let ignored = self.status.field("SigIgn").and_then(|mask| u64::from_str_radix(mask, 16).ok());
        ignored.is_some_and(|mask| mask >> (signal.as_raw() - 1) & 1 == 1)
    }
}

/// As in proc_pid_status(5).
struct Status(String);

impl Status {
    fn of(process: &str) -> std::io::Result<Self> {
        let status = fs::read(Path::new("/proc").join(process).join("status"))?;
        Ok(Self(String::from_utf8_lossy(&status).into_owned()))
    }

    fn field(&self, name: &str) -> Option<&str> {
        self.0.lines().find_map(|line| Some(line.strip_prefix(name)?.strip_prefix(':')?.trim()))
    }

    /// The process's number in each namespace, from that of `/proc` inward.
    fn numbers(&self) -> Vec<&str> {
        self.field("NSpid").or(self.field("Pid")).unwrap_or_default().split_whitespace().collect()
    }
}

/// Those that have ended count until they are reaped.
pub fn children() -> Result<Vec<Child>> {
    let own = Status::of("self").context("cannot follow the command's processes without /proc")?;
    let numbers = own.numbers();
    let number = *numbers.first().context("/proc does not give this process's number")?;
    // Orphans go to the first thread, which also starts the command. Some kernels keep no such list.
    let candidates = match fs::read_to_string(format!("/proc/self/task/{number}/children")) {
        Ok(listed) => listed.split_whitespace().map(String::from).collect(),
        Err(_) => all_processes()?,
    };
    let child = |process: String| {
        let status = Status::of(&process).ok().filter(|status| status.field("PPid") == Some(number))?;
        let pid = Pid::from_raw(status.numbers().get(numbers.len() - 1)?.parse().ok()?)?;
        Some(Child { pid, status })
    };
    Ok(candidates.into_iter().filter_map(child).collect())
}

fn all_processes() -> Result<Vec<String>> {
    let entries = fs::read_dir("/proc").context("cannot list /proc")?;
    let names = entries.filter_map(|entry| entry.ok()?.file_name().into_string().ok());
    Ok(names.filter(|name| name.parse::<u32>().is_ok()).collect())
}
