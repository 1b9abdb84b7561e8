//! Links on which data falls behind while small messages pass, so that early views run ahead of it.

use plait_protocol::wire::peer::Message;

use super::stage::Stage;
use crate::{Scope, ms};

pub async fn run(stage: &Stage) {
    let sim = &stage.sim;
    while stage.early && stage.is_on() {
        let sites = sim.world().sites();
        let (behind, all) = (sim.pick(&sites), sim.one_in(2));
        sim.world().faults.count("backlog between sites");
        let fault = sim.world().lose_in(Scope::Backlog, move |from, to, message| {
            from.site != to.site && (all || to.site == behind) && matches!(message, Message::Shipped { .. })
        });
        let left = stage.end.saturating_sub(sim.now());
        sim.sleep(ms(sim.random(500..4000)).min(left)).await;
        sim.world().heal([fault]);
        sim.sleep(sim.a_while(ms(1000))).await;
    }
}
