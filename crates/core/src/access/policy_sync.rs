//! Asks the nodes that an operator has not reached whether they have this node's policy, and which key they use.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use plait_model::NodeId;
use plait_model::access::{KeyId, Policy};
use plait_protocol::wire::access::Notice;
use plait_protocol::wire::client::Value;
use plait_protocol::wire::peer::RequestId;
use plait_protocol::{Now, ms};

use super::gossip::tell;
use crate::state::caller::{self, Caller};
use crate::state::context::Context;
use crate::state::io::ConnId;
use crate::state::pace::Every;

const PATIENCE: Duration = ms(3000);
const ASK_EVERY: Duration = ms(250);

struct PolicySync {
    id: RequestId,
    /// The policy when it began.
    wanted: Arc<Policy>,
    keys: BTreeMap<NodeId, Option<KeyId>>,
    since: Now,
    asking: Every,
}

#[derive(Default)]
pub struct PolicySyncs(BTreeMap<Caller, PolicySync>);

impl PolicySyncs {
    pub fn begin(&mut self, cx: &mut Context, caller: Caller, except: &BTreeSet<NodeId>) {
        let keys = cx
            .policy_topology()
            .member_ids()
            .filter(|it| !except.contains(it))
            .map(|it| (it, None))
            .collect();
        let (id, wanted) = (cx.next_id(), cx.policy().clone());
        self.0.insert(caller, PolicySync { id, wanted, keys, since: cx.now(), asking: Every::default() });
    }

    pub fn forget(&mut self, conn: ConnId) {
        self.0.extract_if(caller::all_on(conn), |_, _| true).for_each(drop);
    }

    pub fn answered(&mut self, from: NodeId, id: RequestId, key: KeyId, differing: Option<&Policy>) {
        let counts =
            |it: &&mut PolicySync| it.id == id && differing.is_none_or(|theirs| theirs.includes(&it.wanted));
        if let Some(known) = self.0.values_mut().find(counts).and_then(|it| it.keys.get_mut(&from)) {
            *known = Some(key);
        }
    }

    pub fn tick(&mut self, cx: &mut Context) {
        self.0.retain(|&caller, PolicySync { id, keys, since, asking, .. }| {
            let is_done = keys.values().all(Option::is_some) || cx.now() > *since + PATIENCE;
            if is_done {
                cx.finish(caller, Ok(Value::Keys(std::mem::take(keys)).into()));
            } else if asking.due(cx.now(), ASK_EVERY) {
                for (&node, _) in keys.iter().filter(|(_, key)| key.is_none()) {
                    tell(cx, node, Notice::PolicySync { id: *id, digest: cx.policy_digest() });
                }
            }
            !is_done
        });
    }
}
