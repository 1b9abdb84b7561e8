//! Calls that reach beyond the session's zone. Each opens a session of its own in the other zone, at the same site.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::try_join_all;
use plait_model::access::ANY_CONTAINER;
use plait_model::text::Views;
use plait_model::topology::ZoneId;
use plait_model::{Position, View};
use plait_protocol::wire::client::ZoneChoice;

use crate::port::Machine;
use crate::{ClientConfig, Error, Options, Past, Reader, Result, Session, Token};

/// A token has up to so many positions of another zone of the site, before one takes their place.
const MOST_FOREIGN: usize = 4;

impl Reader {
    /// Its view in the form that users pass around, if that is fixed and ordinary. One of the past has only a
    /// [text](Session::cut_text).
    pub fn cut(&self) -> Option<Views> {
        self.view().filter(|_| self.session().moment().is_none()).map(|view| self.session().cut_of(view))
    }
}

impl Session {
    pub fn zone(&self) -> ZoneId {
        self.port().inspect(Machine::zone)
    }

    /// Opens a session in `zone`, wherever the container belongs. It fails with [`Error::Elsewhere`] if the site is outside.
    pub async fn connect_in(
        config: &ClientConfig,
        zone: ZoneId,
        container: &str,
        timeout: Duration,
    ) -> Result<Self> {
        Self::open(config, container, Options { timeout, past: Past::in_zone(zone), ..Options::default() })
            .await
    }

    /// `None` if the site is outside the zone.
    pub(crate) async fn visit(
        &self,
        zone: ZoneId,
        container: &str,
        timeout: Duration,
    ) -> Result<Option<Self>> {
        let Some(config) = self.0.config.get() else { return Ok(None) };
        Self::open_if_here(config, ZoneChoice::Named(zone), container, timeout).await
    }

    pub(crate) async fn open_if_here(
        config: &ClientConfig,
        choice: ZoneChoice,
        container: &str,
        timeout: Duration,
    ) -> Result<Option<Self>> {
        let options = Options { timeout, past: Past::with_choice(choice), ..Options::default() };
        match Self::open(config, container, options).await {
            Err(Error::Elsewhere(_)) => Ok(None),
            session => session.map(Some),
        }
    }

    /// A session in each zone of placed containers at the site. This one must be on a container that is not placed.
    pub async fn placed_zones(&self) -> Result<Vec<Self>> {
        let Some(config) = self.0.config.get() else { return Ok(Vec::new()) };
        let topology = self.topology().await?;
        let zones = topology.site_named(&config.site).into_iter().flat_map(|site| topology.zones_at(site.id));
        let zones = Vec::from_iter(zones.map(|(zone, _)| zone));
        try_join_all(
            zones.into_iter().map(|zone| Self::connect_in(config, zone, ANY_CONTAINER, self.1.timeout)),
        )
        .await
    }

    /// One of its views, in the form that users pass around.
    pub fn cut_of(&self, view: &View) -> Views {
        Views([(self.zone(), view.clone())].into())
    }

    /// The part of such a cut that is about its container.
    pub fn view_in(&self, cut: Views) -> Result<View> {
        match self.moment() {
            Some(_) => Err(Error::Invalid("give a time or a cut, not both".into())),
            None => self.part_of(cut),
        }
    }

    /// [`Self::cut_of`] as text. A view of the past is more than its cut, so `@@` and the [moment](Self::moment) follow.
    pub fn cut_text(&self, view: &View) -> String {
        let cut = self.cut_of(view);
        self.moment().map_or_else(|| cut.to_string(), |moment| format!("{cut}@@{moment}"))
    }

    /// The reverse of that.
    pub fn view_in_text(&self, text: &str) -> Result<View> {
        match text.split_once("@@") {
            None => self.view_in(text.parse()?),
            Some((cut, moment)) if Some(moment) == self.moment() => self.part_of(cut.parse()?),
            Some((_, moment)) => {
                Err(Error::Invalid(format!("that cut needs a session at the time {moment:?}")))
            }
        }
    }

    fn part_of(&self, mut cut: Views) -> Result<View> {
        let container = self.container();
        cut.0.remove(&self.zone()).ok_or_else(|| {
            Error::Invalid(format!(
                "the cut says nothing of {container}; take one at a site that keeps that container"
            ))
        })
    }

    /// Waits for what the token names in the site's other zones, and passes on all that it names outside this one.
    pub(crate) async fn await_foreign<F: Future<Output = Result<()>>>(
        &self,
        token: &Token,
        wait: impl Fn(Self, Position) -> F,
    ) -> Result<()> {
        let own = self.zone();
        for (zone, position) in
            Vec::from_iter(token.positions().filter(|it| it.0 != own && it.0 != ZoneId::EMPTY))
        {
            if let Some(session) = self.visit(zone, ANY_CONTAINER, self.1.timeout).await? {
                wait(session, position).await?;
            }
            self.port().step(|machine, _| machine.pass_on(zone, position, &[]));
        }
        Ok(())
    }

    /// Keeps the token of a session short that has waited for many.
    pub(crate) async fn shorten_foreign(&self) -> Result<()> {
        let foreign = self.port().inspect(Machine::token).foreign;
        for zone in BTreeSet::from_iter(foreign.iter().map(|it| it.0)) {
            let positions = Vec::from_iter(foreign.iter().filter(|it| it.0 == zone).map(|it| it.1));
            if positions.len() > MOST_FOREIGN
                && let Some(session) = self.visit(zone, ANY_CONTAINER, self.1.timeout).await?
            {
                for &position in &positions {
                    session.await_position(position, self.1.timeout).await?;
                }
                session.name_past(self.1.timeout).await?;
                if let Some(all) = session.port().inspect(Machine::token).position {
                    self.port().step(|machine, _| machine.pass_on(zone, all, &positions));
                }
            }
        }
        Ok(())
    }
}
