//! Which of the mount's programs hold which bytes of one file. The site knows only the sum.

use plait_client::Span;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Owner {
    /// The kernel's number for a process or, with `flock` and `F_OFD_SETLK`, for an open file.
    pub id: u64,
    pub pid: u32,
    /// The open file through which it asked.
    pub handle: u64,
}

#[derive(Default)]
pub struct Owners(Vec<(Owner, Span)>);

impl Owners {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn spans(&self) -> impl Iterator<Item = Span> {
        self.0.iter().map(|&(_, span)| span)
    }

    pub fn any(&self, test: impl Fn(Owner, Span) -> bool) -> bool {
        self.0.iter().any(|&(owner, span)| test(owner, span))
    }

    pub fn conflict(&self, asker: Owner, want: Span) -> Option<(Owner, Span)> {
        self.0.iter().copied().find(|(owner, span)| owner.id != asker.id && span.conflicts(&want))
    }

    /// Takes the bytes of `gone` from the owners that `whose` picks.
    pub fn remove(&mut self, whose: impl Fn(Owner) -> bool, gone: Span) {
        let rest = |(owner, span): (Owner, Span)| {
            if !whose(owner) || !span.overlaps(&gone) {
                return [Some((owner, span)), None];
            }
            let before = (span.first < gone.first).then(|| Span { last: gone.first - 1, ..span });
            let after = (span.last > gone.last).then(|| Span { first: gone.last + 1, ..span });
            [before, after].map(|part| Some((owner, part?)))
        };
        self.0 = self.0.drain(..).flat_map(rest).flatten().collect();
    }

    /// Replaces what the owner had of these bytes, and joins them with its neighbours of the same kind.
    pub fn set(&mut self, owner: Owner, mut span: Span) {
        self.remove(|other| other.id == owner.id, span);
        let Span { first, last, exclusive, .. } = span;
        let touches =
            |other: &Span| other.last.saturating_add(1) == first || last.saturating_add(1) == other.first;
        let joins = |(other, it): &mut (Owner, Span)| {
            other.id == owner.id && it.exclusive == exclusive && touches(it)
        };
        for (_, neighbour) in self.0.extract_if(.., joins) {
            (span.first, span.last) = (span.first.min(neighbour.first), span.last.max(neighbour.last));
        }
        self.0.push((owner, span));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_owners_ranges_split_and_join_and_conflict_only_with_others() {
        let [one, two] = [1, 2].map(|id| Owner { id, pid: 0, handle: 0 });
        let span = Span::new;
        let mut owners = Owners::default();
        owners.set(one, span(0, 99, true));
        owners.set(one, span(40, 59, false));
        assert_eq!(owners.conflict(two, span(40, 59, false)), None);
        assert_eq!(owners.conflict(two, span(59, 60, false)), Some((one, span(60, 99, true))));
        assert_eq!(owners.conflict(one, Span::whole(true)), None);
        owners.set(one, span(40, 59, true));
        assert_eq!(owners.spans().collect::<Vec<_>>(), [span(0, 99, true)]);
        owners.remove(|owner| owner == one, span(1, u64::MAX, false));
        assert_eq!(owners.spans().collect::<Vec<_>>(), [span(0, 0, true)]);
    }
}
