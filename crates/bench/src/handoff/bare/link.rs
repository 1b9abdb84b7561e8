//! A plain connection that carries numbered runs of bytes to a disk.

use std::io::{self, BufRead, BufReader, IoSlice, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::fs::OFlags;

use crate::limit::{Log, meet};

/// The most that one message carries, and about the most that one sync covers.
pub const LONGEST: usize = 4 << 20;
const NICENESS: i32 = 10;

/// What the receiver is to the bytes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    /// At the writer's site. It answers with the last number that it has synced.
    Partner,
    /// At another site.
    Keeper,
    /// The keeper's partner.
    Second,
}

pub struct Link {
    stream: TcpStream,
    pub role: Role,
}

/// Puts the calling thread behind those that acknowledge.
pub fn give_way() -> io::Result<()> {
    Ok(rustix::process::nice(NICENESS).map(drop)?)
}

impl Link {
    pub fn dial(host: &str, role: Role, patience: Duration) -> Result<Self> {
        let mut stream = meet(|| TcpStream::connect(host)).with_context(|| format!("cannot reach {host}"))?;
        stream.set_nodelay(true)?;
        stream.set_write_timeout(Some(patience))?;
        stream.write_all(&[role as u8])?;
        Ok(Self { stream, role })
    }

    pub fn accept(mut stream: TcpStream, patience: Duration) -> Result<Self> {
        let mut role = [0];
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(patience))?;
        stream.read_exact(&mut role)?;
        let role = [Role::Partner, Role::Keeper, Role::Second].into_iter().find(|&it| it as u8 == role[0]);
        Ok(Self { stream, role: role.context("something else has connected")? })
    }

    pub fn send(&self, number: u32, data: &[u8]) -> io::Result<()> {
        let header = [number.to_le_bytes(), (data.len() as u32).to_le_bytes()];
        let mut rest = &mut [IoSlice::new(header.as_flattened()), IoSlice::new(data)][..];
        while !rest.is_empty() {
            let sent = (&self.stream).write_vectored(rest)?;
            IoSlice::advance_slices(&mut rest, sent);
        }
        Ok(())
    }

    pub fn finish(&self) -> io::Result<()> {
        self.stream.shutdown(Shutdown::Write)
    }

    /// A partner's answers, until it has closed the link.
    pub fn answers(&self) -> impl Iterator<Item = u32> {
        std::iter::from_fn(|| word(&mut &self.stream).ok())
    }

    /// Stores all that arrives, with one sync for whatever is waiting, and passes it `onward`.
    pub fn hold(self, dir: &Path, onward: Option<Self>) -> Result<()> {
        if self.role != Role::Partner {
            give_way()?;
        }
        let (mut log, mut input) = (Log::new(dir, OFlags::empty(), u64::MAX)?, BufReader::new(&self.stream));
        let (mut buffer, mut filled) = (vec![0; 2 * LONGEST], 0);
        while !input.fill_buf()?.is_empty() {
            let (number, len) = (word(&mut input)?, word(&mut input)? as usize);
            ensure!(len <= LONGEST, "a message is too long");
            let data = &mut buffer[filled..][..len];
            input.read_exact(data)?;
            onward.iter().try_for_each(|link| link.send(number, data))?;
            filled += len;
            if filled >= LONGEST
                || (input.buffer().is_empty() && rustix::io::ioctl_fionread(&self.stream)? == 0)
            {
                log.append(&buffer[..std::mem::take(&mut filled)])?;
                if self.role == Role::Partner {
                    (&self.stream).write_all(&number.to_le_bytes())?;
                }
            }
        }
        Ok(())
    }
}

fn word(input: &mut impl Read) -> io::Result<u32> {
    let mut bytes = [0; 4];
    input.read_exact(&mut bytes).map(|()| u32::from_le_bytes(bytes))
}
