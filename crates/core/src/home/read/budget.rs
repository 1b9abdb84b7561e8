//! Memory that a node's reads share. Those that find none wait, and containers and connections take fair turns.
//!
//! The container that holds least goes next. Within it, a read's place is a clock that counts the bytes admitted
//! for each connection, plus what its own connection has and wants, so a light user passes a crowd.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use plait_model::Container;
use rustc_hash::FxHashMap;

use crate::state::caller::Caller;
use crate::state::io::ConnId;

/// In bytes. A read that is larger than a limit may have it to itself.
#[derive(Clone, Copy)]
pub struct Limits {
    pub node: usize,
    pub container: usize,
    pub connection: usize,
    /// A connection may always have this much.
    pub assured: usize,
}

struct Waiter<T> {
    caller: Caller,
    cost: usize,
    work: T,
}

struct Tenant<T> {
    held: usize,
    clock: usize,
    /// By place, and then by arrival.
    queue: BTreeMap<(usize, u64), Waiter<T>>,
}

struct Account {
    container: Container,
    held: usize,
    wanted: usize,
    waiters: usize,
}

pub struct Budget<T> {
    limits: Limits,
    held: usize,
    arrivals: u64,
    waiters: usize,
    /// Only those that hold or want something.
    tenants: BTreeMap<Container, Tenant<T>>,
    accounts: FxHashMap<ConnId, Account>,
}

fn fits(held: usize, cost: usize, limit: usize) -> bool {
    held == 0 || held + cost <= limit
}

impl<T> Budget<T> {
    pub fn new(limits: Limits) -> Self {
        Self {
            limits,
            held: 0,
            arrivals: 0,
            waiters: 0,
            tenants: BTreeMap::new(),
            accounts: FxHashMap::default(),
        }
    }

    fn open(&mut self, conn: ConnId, container: &Container) -> (&mut Account, &mut Tenant<T>) {
        let new = || Account { container: container.clone(), held: 0, wanted: 0, waiters: 0 };
        let account = self.accounts.entry(conn).or_insert_with(new);
        let new = || Tenant { held: 0, clock: 0, queue: BTreeMap::new() };
        let tenant = self.tenants.entry(account.container.clone()).or_insert_with(new);
        (account, tenant)
    }

    /// Forgets what has nothing left.
    fn close(&mut self, conn: ConnId) {
        if self.accounts.get(&conn).is_some_and(|account| account.held == 0 && account.waiters == 0)
            && let Some(Account { container, .. }) = self.accounts.remove(&conn)
            && self.tenants.get(&container).is_some_and(|tenant| tenant.held == 0 && tenant.queue.is_empty())
        {
            self.tenants.remove(&container);
        }
    }

    /// For memory that is in use already.
    pub fn charge(&mut self, conn: ConnId, container: &Container, cost: usize) {
        if cost > 0 {
            let (account, tenant) = self.open(conn, container);
            (account.held, tenant.held) = (account.held + cost, tenant.held + cost);
            self.held += cost;
        }
    }

    pub fn release(&mut self, conn: ConnId, cost: usize) {
        if cost > 0
            && let Some(account) = self.accounts.get_mut(&conn)
            && let Some(tenant) = self.tenants.get_mut(&account.container)
        {
            (account.held, tenant.held) = (account.held - cost, tenant.held - cost);
            self.held -= cost;
            self.close(conn);
        }
    }

    fn held_by(&self, conn: ConnId) -> usize {
        self.accounts.get(&conn).map_or(0, |account| account.held)
    }

    /// Whether `cost` fits within the limits, and passes nobody who waits.
    pub fn has_room(&self, conn: ConnId, container: &Container, cost: usize) -> bool {
        self.waiters == 0
            && fits(self.held, cost, self.limits.node)
            && fits(self.tenants.get(container).map_or(0, |tenant| tenant.held), cost, self.limits.container)
            && fits(self.held_by(conn), cost, self.limits.connection)
    }

    /// Charges `cost`, unless the work has to [`Self::wait`].
    pub fn try_charge(&mut self, conn: ConnId, container: &Container, cost: usize) -> bool {
        let may_go = self.held_by(conn) + cost <= self.limits.assured || self.has_room(conn, container, cost);
        self.charge(conn, container, if may_go { cost } else { 0 });
        may_go
    }

    /// Keeps `work` for [`Self::next`].
    pub fn wait(&mut self, caller: Caller, container: &Container, cost: usize, work: T) {
        let arrival = self.arrivals;
        let (account, tenant) = self.open(caller.0, container);
        (account.wanted, account.waiters) = (account.wanted + cost, account.waiters + 1);
        tenant
            .queue
            .insert((tenant.clock + account.held + account.wanted, arrival), Waiter { caller, cost, work });
        (self.arrivals, self.waiters) = (arrival + 1, self.waiters + 1);
    }

    fn leave(&mut self, waiter: &Waiter<T>) {
        let account = self.accounts.get_mut(&waiter.caller.0).expect("a waiter has an account");
        (account.wanted, account.waiters) = (account.wanted - waiter.cost, account.waiters - 1);
        self.waiters -= 1;
    }

    /// The work whose turn has come, with the cost that is now charged for it.
    pub fn next(&mut self) -> Option<(T, usize)> {
        let Self { limits, held, accounts, tenants, waiters: 1.., .. } = self else { return None };
        let firsts = tenants.iter_mut().filter_map(|(container, tenant)| {
            let may_go =
                |waiter: &Waiter<T>| fits(accounts[&waiter.caller.0].held, waiter.cost, limits.connection);
            let (&place, &Waiter { cost, .. }) = tenant.queue.iter().find(|(_, waiter)| may_go(waiter))?;
            fits(tenant.held, cost, limits.container).then_some((container, tenant, place, cost))
        });
        let (container, tenant, place, _) = firsts
            .min_by_key(|(_, tenant, place, _)| (tenant.held, place.1))
            .filter(|&(.., cost)| fits(*held, cost, limits.node))?;
        tenant.clock = tenant.clock.max(place.0);
        let (container, waiter) = (container.clone(), tenant.queue.remove(&place)?);
        self.leave(&waiter);
        self.charge(waiter.caller.0, &container, waiter.cost);
        Some((waiter.work, waiter.cost))
    }

    pub fn waiters(&self) -> usize {
        self.waiters
    }

    pub fn waiters_on(&self, conn: ConnId) -> usize {
        self.accounts.get(&conn).map_or(0, |account| account.waiters)
    }

    pub fn waiting(&self) -> impl Iterator<Item = &T> {
        self.tenants.values().flat_map(|tenant| tenant.queue.values().map(|waiter| &waiter.work))
    }

    /// Takes out the waiting work of some of one connection's calls.
    pub fn withdraw(&mut self, callers: &RangeInclusive<Caller>) -> Vec<T> {
        let conn = callers.start().0;
        let account = self.accounts.get(&conn).filter(|account| account.waiters > 0);
        let Some(tenant) = account.and_then(|it| self.tenants.get_mut(&it.container)) else {
            return Vec::new();
        };
        let gone: Vec<_> =
            tenant.queue.extract_if(.., |_, waiter| callers.contains(&waiter.caller)).collect();
        gone.iter().for_each(|(_, waiter)| self.leave(waiter));
        self.close(conn);
        gone.into_iter().map(|(_, waiter)| waiter.work).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::caller::all_on;

    const LIMITS: Limits = Limits { node: 60, container: 40, connection: 20, assured: 1 };

    /// The work is the connection's number.
    fn ask(budget: &mut Budget<ConnId>, container: &str, conn: ConnId, cost: usize) -> bool {
        let container = container.try_into().unwrap();
        let may_go = budget.try_charge(conn, &container, cost);
        if !may_go {
            budget.wait((conn, 0), &container, cost, conn);
        }
        may_go
    }

    fn admitted(budget: &mut Budget<ConnId>) -> Vec<ConnId> {
        std::iter::from_fn(|| budget.next()).map(|(conn, _)| conn).collect()
    }

    #[test]
    fn neither_a_connection_nor_a_container_can_take_all() {
        let mut budget = Budget::new(LIMITS);
        assert_eq!([1, 1, 1].map(|conn| ask(&mut budget, "a", conn, 10)), [true, true, false]);
        [2, 3, 4].into_iter().for_each(|conn| _ = ask(&mut budget, "a", conn, 10));
        [5, 6, 7].into_iter().for_each(|conn| _ = ask(&mut budget, "b", conn, 10));
        assert_eq!(admitted(&mut budget), [5, 6, 2, 7]);
        assert_eq!([1, 2].map(|cost| ask(&mut budget, "a", 8, cost)), [true, false]);
    }

    #[test]
    fn a_light_user_passes_a_crowd_and_every_member_has_its_turn() {
        let mut budget = Budget::new(LIMITS);
        let mut running: Vec<_> =
            (0..300).map(|n| n % 100).filter(|&conn| ask(&mut budget, "a", conn, 20)).collect();
        ask(&mut budget, "a", 777, 2);
        budget.release(running.remove(0), 20);
        assert_eq!(admitted(&mut budget), [777]);
        budget.release(777, 2);
        let mut served = Vec::new();
        while let Some(conn) = running.pop() {
            budget.release(conn, 20);
            let next = admitted(&mut budget);
            assert!(budget.held <= LIMITS.container);
            served.extend(&next);
            running.extend(next);
        }
        assert_eq!((served.len(), &served[..98]), (298, &(2..100).collect::<Vec<ConnId>>()[..]));
        assert!(budget.held == 0 && budget.accounts.is_empty() && budget.tenants.is_empty());
    }

    #[test]
    fn work_that_is_too_large_runs_alone_and_withdrawn_work_never() {
        let mut budget = Budget::new(LIMITS);
        assert_eq!([1, 2, 3].map(|conn| ask(&mut budget, "a", conn, 99)), [true, false, false]);
        assert_eq!(budget.withdraw(&all_on(2)), [2]);
        budget.release(1, 99);
        assert_eq!(admitted(&mut budget), [3]);
        assert_eq!(budget.waiters(), 0);
    }
}
