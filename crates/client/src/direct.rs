//! A connection to one particular node, for administrative calls that each node has to confirm.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use plait_model::access::{ANY_CONTAINER, Credential, KeyId, Policy, SessionKey};
use plait_model::{Container, NodeId};
use plait_net::frame::{Reader, Writer};
use plait_net::tls::{Dialer, Identity, Stream};
use plait_protocol::wire::client::{Basis, Call, Hello, Reply, Request, Value};
use plait_protocol::{Error, wire};

use crate::Result;
use crate::port::unexpected;

/// Unlike a session it never moves to another node, and sets no time limit.
pub struct Direct(Stream);

fn unreachable(error: io::Error) -> Error {
    Error::Unavailable(error.to_string())
}

impl Direct {
    pub async fn connect(identity: &Identity, address: &str, node: NodeId) -> Result<Self> {
        Dialer::new(identity).to_node(address, node).await.map(Self).map_err(unreachable)
    }

    /// What the node presented.
    pub fn credential(&self) -> &Credential {
        self.0.credential()
    }

    /// The node's revocations and quotas.
    pub async fn policy(self) -> Result<Policy> {
        match self.call(Call::Policy).await? {
            Value::Policy(policy) => Ok(*policy),
            _ => Err(unexpected()),
        }
    }

    /// Returns when the node enforces the amendment and has it on disk. From there it spreads to all others.
    pub async fn amend(self, amendment: Policy) -> Result<()> {
        self.call(Call::Amend(amendment)).await.map(drop)
    }

    /// Has the node pass its policy to all other members but these. It gives each one's key, if that has the policy on disk.
    pub async fn policy_sync(self, except: BTreeSet<NodeId>) -> Result<BTreeMap<NodeId, Option<KeyId>>> {
        match self.call(Call::PolicySync { except }).await? {
            Value::Keys(keys) => Ok(keys),
            _ => Err(unexpected()),
        }
    }

    /// Stops the node, whose data directory then starts only at this address.
    pub async fn move_to(self, address: String) -> Result<()> {
        self.call(Call::MoveTo(address)).await.map(drop)
    }

    async fn call(self, call: Call) -> Result<Value> {
        let (input, output) = tokio::io::split(self.0);
        let (mut input, mut output) = (Reader::new(input), Writer::new(output));
        let (key, container) = (SessionKey(rand::random()), Container::try_from(ANY_CONTAINER)?);
        let hello = Request::Hello(Hello {
            key,
            container,
            machine: String::new(),
            opening: false,
            zone: Default::default(),
        });
        let call = Request::Call { id: 0, basis: Basis::default(), call };
        let exchange = async {
            output.push(&wire::VERSION)?;
            [hello, call].iter().try_for_each(|request| output.push(request))?;
            output.flush().await?;
            loop {
                match input.next().await?.ok_or(io::ErrorKind::UnexpectedEof)? {
                    Reply::Done { result, .. } => return Ok(result.map(|response| response.value)),
                    Reply::Rejected(error) => return Ok(Err(error)),
                    _ => {}
                }
            }
        };
        exchange.await.map_err(unreachable)?
    }
}
