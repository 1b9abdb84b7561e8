//! A lease outlasts a fault of the node that held it.

use super::*;

/// Requires that a view of the old contents of a file stays readable through `fault`, which is given its client.
fn a_view_outlasts(fault: impl AsyncFn(&Sim, &Client) + Copy + 'static) {
    case(&[Shape { retention: ms(400), ..Shape::of(5) }], async move |sim| {
        publish(sim, node(0, 0), "f", "v1").await;
        let client = open(sim, node(0, 0)).await;
        let view = client.session.view().await.unwrap();
        publish(sim, node(0, 1), "f", "v2").await;
        sim.sleep(SOON).await;
        fault(sim, &client).await;
        sim.sleep(AGES * 2).await;
        assert_eq!(text_at(&view, "f").await.unwrap(), "v1");
    });
}

#[test]
fn a_view_outlasts_its_node_if_that_stays_down() {
    a_view_outlasts(async |sim, _| sim.world().end_process(node(0, 0), Crash::PowerLoss));
}

#[test]
fn or_is_removed_at_once() {
    a_view_outlasts(async |sim, _| {
        sim.world().end_process(node(0, 0), Crash::PowerLoss);
        sim.set_state(node(0, 0), MemberState::Removed).await;
    });
}

#[test]
fn or_dies_when_earlier_faults_have_made_the_session_patient() {
    a_view_outlasts(async |sim, client| {
        for _ in 0..4 {
            let home = client.home().unwrap();
            sim.world().set_paused(home, true);
            assert!(sim.comes_true(AGES, |_| client.home().is_some_and(|it| it != home)).await);
            sim.world().set_paused(home, false);
            sim.sleep(ms(500)).await;
        }
        sim.world().end_process(client.home().unwrap(), Crash::PowerLoss);
    });
}

#[test]
fn or_has_a_disk_too_slow_to_answer_a_survey() {
    a_view_outlasts(async |sim, _| {
        sim.world().change(node(0, 0), |it| it.sync = AGES);
        publish(sim, node(0, 4), "g", "data").await;
    });
}
