//! Keeps the old machine of a moved node from starting again.
//!
//! Two old machines that reach nobody else would acknowledge writes, as in a partition. So a node stores its new address before
//! the topology changes. Both machines then have that file, and only the new one reaches itself at that address.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use plait_net::{config, tls};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc::{self, UnboundedSender};

/// How long the process lasts after it has stopped serving, so that its last reply gets out.
const LINGER: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(5);

pub struct NewAddress(PathBuf);

impl NewAddress {
    pub fn in_directory(data: &Path) -> Self {
        Self(data.join("moved-to"))
    }

    /// Ends the process. False if the address could not be stored.
    pub fn leave_for(&self, address: &str, halt: UnboundedSender<String>) -> bool {
        let saved = config::save(&self.0, address);
        let reason = match &saved {
            Ok(()) => format!("this node has moved to {address}"),
            Err(error) => format!("this node could not store its new address: {error}"),
        };
        std::thread::spawn(move || {
            std::thread::sleep(LINGER);
            drop(halt.send(reason));
        });
        saved.is_ok()
    }

    /// Fails if the node has been moved, and this is not its new machine.
    pub async fn arrive(&self, bind: SocketAddr) -> Result<()> {
        let file = self.0.display();
        let address = match std::fs::read_to_string(&self.0) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            read => read.with_context(|| format!("cannot read {file}"))?,
        };
        let listener = tls::listen(bind).with_context(|| format!("cannot listen on {bind}"))?;
        let reached = tokio::time::timeout(PATIENCE, reach(listener, &address)).await;
        reached.unwrap_or_else(|_| Err(ErrorKind::TimedOut.into())).with_context(|| {
            format!(
                "this node has moved to {address}, and does not reach itself there. If this is its old machine, disable \
                 its service. If it is the new one, delete {file}"
            )
        })?;
        std::fs::remove_file(&self.0).with_context(|| format!("cannot delete {file}"))
    }
}

/// Returns once random bytes that were sent to `address` have come to `listener`. Other nodes may dial meanwhile.
async fn reach(listener: TcpListener, address: &str) -> std::io::Result<()> {
    let (sent, (arrived, mut arrivals)) = (rand::random::<u128>(), mpsc::unbounded_channel());
    let mut call = TcpStream::connect(address).await?;
    call.write_u128(sent).await?;
    loop {
        tokio::select! {
            _ = arrivals.recv() => return Ok(()),
            accepted = listener.accept() => {
                let ((mut stream, _), arrived) = (accepted?, arrived.clone());
                tokio::spawn(async move {
                    if stream.read_u128().await.is_ok_and(|it| it == sent) {
                        _ = arrived.send(());
                    }
                });
            }
        }
    }
}
