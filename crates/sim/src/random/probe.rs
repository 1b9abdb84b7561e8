//! Users who come the moment that a node is back on another disk.

use plait_client::Result;
use plait_core::Principal;
use plait_model::NodeId;
use plait_protocol::wire::peer::Message;

use super::stage::Stage;
use crate::{Scope, Sim, ms, users};

/// Half of the time, data is slow to reach the node's site meanwhile.
pub fn begin(stage: &Stage, node: NodeId) {
    let sim = stage.sim.clone();
    if !sim.world().nodes().contains(&node) {
        return;
    }
    let users = [Some(users::admin()), stage.revoked_user()];
    for user in users.into_iter().flatten() {
        let sim = sim.clone();
        stage.spawn_visit(async move {
            _ = sim.within(ms(sim.random(1000..4000)), visit(&sim, node, user)).await
        });
    }
    if sim.one_in(2) {
        let is_held = move |from: NodeId, to: NodeId, message: &Message| {
            from.site != to.site && to.site == node.site && matches!(message, Message::Shipped { .. })
        };
        let backlog = sim.world().lose_in(Scope::Backlog, is_held);
        stage.spawn_visit(async move {
            sim.sleep(ms(sim.random(300..1500))).await;
            sim.world().heal([backlog]);
        });
    }
}

/// Writes, looks at everything, and gives a directory that may be long gone elsewhere a new name.
async fn visit(sim: &Sim, node: NodeId, user: Principal) -> Result<()> {
    let client = sim.open_as(node, user, None, false).await?;
    client.put("visitor", "was here").await?;
    client.list(&client.session.latest(), "", true).await?;
    let [from, to] = [format!("d{}", sim.random(0..3)), format!("found{}", sim.random(0..u32::MAX))];
    client.rename(&from, &to).await?;
    client.flush(ms(2000)).await
}
