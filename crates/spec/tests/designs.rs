//! Checks today's design in every order of steps, and shows that the model finds what each rule prevents.

use plait_spec::{ACKNOWLEDGED, Design, FLUSHED, REFILLED, Rule, SHOWN, Spec};
use stateright::{Checker, HasDiscoveries, Model};

fn spec(design: Design, sites: &[usize], faults: u8) -> Spec {
    Spec { design, sites: sites.to_vec(), faults }
}

fn holds(sites: &[usize], faults: u8) {
    let checker =
        spec(Design::Checking { without: None }, sites, faults).checker().threads(2).spawn_dfs().join();
    println!("{sites:?} with {faults} faults: {} states", checker.unique_state_count());
    [ACKNOWLEDGED, FLUSHED, SHOWN].into_iter().for_each(|property| checker.assert_no_discovery(property));
    if sites.contains(&1) {
        checker.assert_any_discovery(REFILLED);
    }
}

fn breaks(design: Design, sites: &[usize], faults: u8, property: &'static str) {
    let checker = spec(design, sites, faults).checker().finish_when(HasDiscoveries::AllOf([property].into()));
    let path = checker.spawn_bfs().join().assert_any_discovery(property);
    println!("{design:?} breaks \"{property}\": {:?}", path.into_actions());
}

#[test]
fn three_sites_keep_what_they_confirm() {
    holds(&[0, 1, 2], 1);
}

#[test]
fn two_sites_keep_it_through_any_two_faults() {
    holds(&[0, 1], 2);
}

#[test]
fn a_site_with_a_rich_and_a_poor_copy_confirms_only_the_rich_one() {
    holds(&[0, 1, 1], 1);
}

#[test]
fn a_site_frees_without_one_silent_machine() {
    holds(&[0, 0, 0], 1);
}

#[test]
fn guessing_loses_an_acknowledged_rename_with_no_site_lost() {
    breaks(Design::Guessing { right_clocks: false }, &[0, 1], 2, ACKNOWLEDGED);
}

#[test]
fn guessing_loses_a_flushed_rename_when_both_sites_have_forgotten_the_floor() {
    breaks(Design::Guessing { right_clocks: true }, &[0, 1, 2], 2, FLUSHED);
}

#[test]
fn guessing_loses_a_flushed_rename_to_a_wrong_clock() {
    breaks(Design::Guessing { right_clocks: false }, &[0, 1], 2, FLUSHED);
}

#[test]
fn every_rule_is_needed() {
    let cases: [(_, &[_], _); 5] = [
        (Rule::OwnSurvey, &[0, 1], ACKNOWLEDGED),
        (Rule::PartnersPreparedFloor, &[0, 0, 0], ACKNOWLEDGED),
        (Rule::NoRestartMeanwhile, &[0, 0, 0], ACKNOWLEDGED),
        (Rule::WaitForBytes, &[0, 1], SHOWN),
        (Rule::CheckedCopies, &[0, 1], FLUSHED),
    ];
    for (rule, sites, property) in cases {
        breaks(Design::Checking { without: Some(rule) }, sites, 2, property);
    }
}
