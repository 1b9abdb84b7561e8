//! How a check fails. A replay can let some pass, to show whether a user would have seen harm.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::panic::Location;

thread_local! {
    static SKIPPED: RefCell<Vec<String>> = const { RefCell::new(Vec::new()) };
    static REPORTED: RefCell<BTreeSet<&'static Location<'static>>> = const { RefCell::new(BTreeSet::new()) };
}

/// From now on, this thread's runs go on after a failed check whose message has one of these texts.
pub fn skip_checks(texts: Vec<String>) {
    SKIPPED.set(texts);
}

/// A skipped check is printed when it first fails.
#[track_caller]
pub fn fail(message: String) {
    assert!(SKIPPED.with_borrow(|texts| texts.iter().any(|text| message.contains(text))), "{message}");
    let check = Location::caller();
    if REPORTED.with_borrow_mut(|reported| reported.insert(check)) {
        println!("skipped: {message}");
    }
}

macro_rules! require {
    ($holds:expr, $($message:tt)+) => {
        if !$holds {
            $crate::verdict::fail(format!($($message)+))
        }
    };
}

macro_rules! require_eq {
    ($got:expr, $due:expr, $($message:tt)+) => {
        match (&$got, &$due) {
            (got, due) => require!(*got == *due, "{}: {got:?}, not {due:?}", format_args!($($message)+)),
        }
    };
}
