//! The credentials that sessions present, and the container that they share.

use plait_core::Principal;
use plait_model::Container;
use plait_model::access::{Credential, Right};

pub fn container() -> Container {
    "sim".try_into().expect("the name is valid")
}

/// An operator, whose deployment directory has the authority's key.
pub fn admin() -> Principal {
    let credential = Credential { holds_authority: true, ..Credential::default() };
    Principal { name: "sim".into(), admin: true, credential, ..Principal::default() }
}

/// May only write the container, and so needs vouchers for the blocks that it names.
pub fn limited(name: String) -> Principal {
    limited_to(name, container())
}

/// The oracle knows one container, so the session of such a user must keep to paths of its own.
pub fn limited_to(name: String, container: Container) -> Principal {
    let mut user = Principal { name, ..Principal::default() };
    user.credential.terms.grants = Some([(container, Right::Write)].into());
    user
}

pub fn container_of(user: &Principal) -> Container {
    user.credential.terms.grants.iter().flatten().next().map_or_else(container, |(it, _)| it.clone())
}
