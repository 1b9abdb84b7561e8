//! A dev cluster, and a client that writes its own messages.

use std::io;
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use plait_client::{ClientConfig, Error, Session, SessionKey};
use plait_dev::{Cluster, Options, Program};
use plait_model::{Container, Time, codec};
use plait_net::frame::Reader;
use plait_net::tls::{Dialer, Identity, Stream};
use plait_protocol::wire;
use plait_protocol::wire::client::{At, Basis, Call, Hello, Op, Read, Reply, Request, Response};
use serde::Serialize;
use tempfile::TempDir;
use tokio::io::{AsyncWriteExt, ReadHalf, WriteHalf};

const PLAIT: &str = env!("CARGO_BIN_EXE_plait");
pub const PATIENCE: Duration = Duration::from_secs(90);

pub struct Rig {
    pub cluster: Cluster,
    dir: TempDir,
}

impl Rig {
    /// One site, called arden.
    pub fn start(nodes: u16) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let options = Options { sites: vec!["arden".into()], nodes, ..Options::default() };
        let cluster = Cluster::create(dir.path(), &options, Program::new(PLAIT)).unwrap().down_on_drop();
        cluster.up().unwrap();
        Self { cluster, dir }
    }

    /// Runs `plait`, with `DIR` standing for the deployment directory.
    pub fn plait(&self, line: &str) -> String {
        let args =
            line.split(' ').map(|arg| if arg == "DIR" { self.dir.path().as_os_str() } else { arg.as_ref() });
        let output = Command::new(PLAIT).args(args).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    /// `terms` is a name and the options of `plait credential`.
    pub fn issue(&self, terms: &str) -> ClientConfig {
        ClientConfig::load(&PathBuf::from(self.plait(&format!("credential DIR arden {terms}")).trim()))
            .unwrap()
    }

    pub fn node_identity(&self, node: &str) -> Identity {
        Identity::load(&self.dir.path().join(node).join("node.pem")).unwrap()
    }

    pub async fn admin(&self, container: &str) -> Session {
        let options = plait_client::Options { timeout: PATIENCE, ..Default::default() };
        Session::connect_with(&self.cluster.client_config("arden").unwrap(), container, options)
            .await
            .unwrap()
    }
}

pub fn now() -> Time {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_nanos() as Time
}

pub struct Wire {
    input: Reader<ReadHalf<Stream>>,
    output: WriteHalf<Stream>,
    last: u64,
}

impl Wire {
    pub async fn dial(identity: &Identity, address: &str) -> Self {
        let (input, output) =
            tokio::io::split(Dialer::new(identity).to_site(address, "arden").await.unwrap());
        let mut wire = Self { input: Reader::new(input), output, last: 0 };
        let _ = wire.send(&wire::VERSION).await;
        wire
    }

    pub async fn open(config: &ClientConfig, node: usize, container: &str, key: u64) -> Result<Self, Error> {
        let mut wire = Self::dial(&config.identity, &config.nodes[node]).await;
        // Unlike a name that is typed, one that is decoded may be a reserved one.
        let container: Container = codec::decode(&codec::encode(container), "name").unwrap();
        let hello = Hello {
            zone: Default::default(),
            key: SessionKey(key),
            container,
            machine: String::new(),
            opening: true,
        };
        wire.send(&Request::Hello(hello)).await.unwrap();
        match wire.reply().await {
            Some(Reply::Welcome(_)) => Ok(wire),
            Some(Reply::Rejected(error)) => Err(error),
            other => panic!("{other:?}"),
        }
    }

    pub async fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        self.send_encoded(&codec::encode(message)).await
    }

    pub async fn send_encoded(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.output.write_all(&[&(bytes.len() as u32).to_le_bytes(), bytes].concat()).await?;
        self.output.flush().await
    }

    /// `None` once the connection has ended.
    pub async fn reply(&mut self) -> Option<Reply> {
        loop {
            match tokio::time::timeout(PATIENCE, self.input.next()).await.expect("the node fell silent") {
                Ok(Some(Reply::Busy | Reply::Joined(_) | Reply::Allowance(_))) => {}
                Ok(Some(Reply::Challenge)) => _ = self.send(&Request::Present).await,
                reply => return reply.ok().flatten(),
            }
        }
    }

    /// Like a session, it asks again while the node says that it is unavailable.
    pub async fn call_on(&mut self, basis: Basis, call: Call) -> Result<Response, Error> {
        let deadline = tokio::time::Instant::now() + PATIENCE;
        loop {
            self.last += 1;
            self.send(&Request::Call { id: self.last, basis: basis.clone(), call: call.clone() })
                .await
                .unwrap();
            match self.reply().await {
                Some(Reply::Done { result: Err(Error::Unavailable(_)), .. })
                    if deadline.elapsed().is_zero() => {}
                Some(Reply::Done { result, .. }) => return result,
                other => panic!("{other:?}"),
            }
        }
    }

    pub async fn call(&mut self, call: Call) -> Result<Response, Error> {
        self.call_on(Basis { fresh: true, ..Basis::default() }, call).await
    }

    pub async fn read(&mut self, read: Read) -> Result<Response, Error> {
        self.call(Call::Read { at: At::Latest, read }).await
    }

    /// The acknowledgement. The operation gets the present time, unless it has one.
    pub async fn write(&mut self, op: Op) -> Result<Reply, Error> {
        self.last += 1;
        let time = if op.time == 0 { now() } else { op.time };
        self.send(&Request::Write(Op { seq: self.last, time, ..op })).await.unwrap();
        match self.reply().await {
            Some(acked @ Reply::Acked { .. }) => Ok(acked),
            Some(Reply::Refused { error, .. }) => {
                self.send(&Request::Resume).await.map(|()| Err(error)).unwrap()
            }
            other => panic!("{other:?}"),
        }
    }
}
