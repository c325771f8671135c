//! All the sheds, as the users' side sees them, whether they are on this machine or each on its own.
//!
//! Boards are numbered across the sheds: first each shed's first board, then each one's second. So a
//! client that gives up on a board tries another shed next, and writer *i* belongs to shed *i* mod 40.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use reqwest::Method;
use serde::de::DeserializeOwned;

use super::boards::{Board, Boards, Order, Status};
use super::cost::{Asking, Cost, Waiting};
use super::downloads::Download;
use super::whole::shed::{FIRST_BOARD_PORT, ORDERS_PORT, STORE_PORT};
use crate::proxy::{Count, Label};
use crate::{Client, Counts};

/// The quickest of so many readings of a machine's clock counts.
const CLOCK_READINGS: usize = 5;
/// A wait is widened by this at both ends, since the clocks of two machines are compared no better.
const CLOCK_ERROR: Duration = Duration::from_millis(10);
const ORDER_LIMIT: Duration = Duration::from_secs(300);
/// One shed in so many is slow, and as many of the other boards.
const SLOW_ONE_IN: usize = 20;

pub(super) struct Sheds {
    machines: Vec<Machine>,
    boards: Vec<Place>,
}

pub(super) enum Machine {
    Here(Arc<Boards>),
    There { host: String, orders: Client },
}

/// Where a board is. Sorts in the order of the boards' numbers.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    in_shed: usize,
    shed: usize,
    machine: usize,
    on_machine: usize,
}

/// The [`Status`] of all machines together, with the boards by their numbers.
pub(super) struct Survey {
    pub(super) boards: Vec<Board>,
    pub(super) cores: usize,
    pub(super) refusal: Option<String>,
    pub(super) round_trip: Duration,
    pub(super) counts: Counts,
}

impl Machine {
    /// The one at `host`, where `whole-farm shed` runs.
    pub(super) fn at(host: &str) -> Machine {
        let orders = Client::new([format!("http://{host}:{ORDERS_PORT}")]).timeout(ORDER_LIMIT);
        Machine::There { host: host.to_owned(), orders }
    }

    async fn order<T: DeserializeOwned>(&self, order: Order) -> Result<T> {
        match self {
            Machine::Here(boards) => Ok(serde_json::from_value(boards.obey(order).await?)?),
            Machine::There { host, orders } => {
                let answer = async {
                    let reply = orders.request(Method::POST, "/").json(&order).send().await?;
                    ensure!(reply.status().is_success(), reply.text().await?);
                    Ok(reply.json().await?)
                };
                answer.await.with_context(|| format!("an order to the shed at {host}"))
            }
        }
    }
}

impl Sheds {
    pub(super) async fn on(machines: Vec<Machine>) -> Result<Sheds> {
        let (mut sheds, mut sites) = (Sheds { machines, boards: Vec::new() }, Vec::new());
        for (machine, status) in sheds.ask_all::<Status>(Order::Status).await?.iter().enumerate() {
            for (on_machine, Board { site, .. }) in status.boards.iter().enumerate() {
                if !sites.contains(site) {
                    sites.push(site.clone());
                }
                let shed = sites.iter().position(|it| it == site).context("it was just added")?;
                let in_shed = sheds.boards.iter().filter(|it| it.shed == shed).count();
                sheds.boards.push(Place { in_shed, shed, machine, on_machine });
            }
        }
        sheds.boards.sort_unstable();
        Ok(sheds)
    }

    pub(super) fn count(&self) -> usize {
        self.boards.iter().filter(|it| it.in_shed == 0).count()
    }

    pub(super) fn boards(&self) -> usize {
        self.boards.len()
    }

    pub(super) fn boards_of(&self, shed: usize) -> impl Iterator<Item = usize> + Clone {
        (0..self.boards()).filter(move |&board| self.boards[board].shed == shed)
    }

    pub(super) fn slow_boards(&self) -> BTreeSet<usize> {
        slow_boards(&Vec::from_iter(self.boards.iter().map(|it| it.shed)))
    }

    /// A client of all the boards.
    pub(super) fn client(&self) -> Client {
        Client::new(self.boards.iter().map(|place| match &self.machines[place.machine] {
            Machine::Here(boards) => boards.rig.node(place.on_machine).url(),
            Machine::There { host, .. } => {
                format!("http://{host}:{}", usize::from(FIRST_BOARD_PORT) + place.on_machine)
            }
        }))
    }

    /// Each board's Postgres listener, if all have one.
    pub(super) fn postgres_addresses(&self) -> Option<Vec<SocketAddr>> {
        let address = |place: &Place| match &self.machines[place.machine] {
            Machine::Here(boards) => boards.rig.node(place.on_machine).postgres_address(),
            Machine::There { .. } => None,
        };
        self.boards.iter().map(address).collect()
    }

    pub(super) fn store_url(&self) -> String {
        match &self.machines[0] {
            Machine::Here(boards) => boards.rig.store_endpoint(),
            Machine::There { host, .. } => format!("http://{host}:{STORE_PORT}"),
        }
    }

    pub(super) async fn order_all(&self, order: Order) -> Result<()> {
        self.ask_all::<()>(order).await.map(drop)
    }

    /// Gives every machine the `order` for those of its boards that are `chosen`.
    pub(super) async fn order_for(
        &self,
        order: fn(Vec<usize>) -> Order,
        chosen: impl Fn(usize) -> bool,
    ) -> Result<()> {
        let orders = self.machines.iter().enumerate().map(|(at, machine)| {
            let places = self.boards.iter().enumerate();
            let places = places.filter(|(board, place)| place.machine == at && chosen(*board));
            machine.order::<()>(order(places.map(|(_, place)| place.on_machine).collect()))
        });
        try_join_all(orders).await.map(drop)
    }

    pub(super) async fn survey(&self) -> Result<Survey> {
        let statuses = self.ask_all::<Status>(Order::Status).await?;
        let board = |place: &Place| statuses[place.machine].boards[place.on_machine].clone();
        Ok(Survey {
            boards: self.boards.iter().map(board).collect(),
            cores: statuses.iter().map(|it| it.cores).sum(),
            refusal: statuses.iter().find_map(|it| it.refusal.clone()),
            round_trip: statuses[0].round_trip,
            counts: self.renumbered(statuses.into_iter().map(|it| it.counts)),
        })
    }

    /// These are of the trips that were last taken.
    pub(super) async fn largest_downloads(&self) -> Result<Vec<Download>> {
        let of_each = self.ask_all::<Vec<Download>>(Order::LargestDownloads).await?;
        Ok(Download::largest(of_each.into_iter().flatten()))
    }

    /// So are these.
    pub(super) async fn counts_by_kind(&self) -> Result<Counts> {
        Ok(self.renumbered(self.ask_all(Order::CountsByKind).await?.into_iter()))
    }

    async fn ask_all<T: DeserializeOwned>(&self, order: Order) -> Result<Vec<T>> {
        try_join_all(self.machines.iter().map(|machine| machine.order(order.clone()))).await
    }

    /// The counts of each machine, with the boards numbered as here.
    fn renumbered(&self, counts: impl Iterator<Item = Vec<(Label, Count)>>) -> Counts {
        let of_each = counts.enumerate().flat_map(|(machine, counts)| {
            counts.into_iter().map(move |(label, count)| {
                let is_it = |it: &Place| it.machine == machine && Some(it.on_machine) == label.node;
                (Label { node: self.boards.iter().position(is_it), ..label }, count)
            })
        });
        of_each.collect()
    }

    /// The cost of each of `askings`, whose times are by `clock`, from the trips that were last
    /// taken. Those are too many to gather, so each machine works out its own part.
    pub(super) async fn costs(
        &self,
        askings: &[Asking],
        clock: impl Fn() -> Duration,
    ) -> Result<Vec<Cost>> {
        let (mut costs, waits) = self.ask_about::<Cost>(askings, clock, Order::OwnCosts).await?;
        let jobs = Vec::from_iter((0..costs.len()).filter(|&index| costs[index].is_a_job));
        let help = waits.into_iter().zip(&self.machines).map(|(waits, machine)| {
            machine.order::<Vec<Cost>>(Order::HelpersCosts { waits, jobs: jobs.clone() })
        });
        for of_one in try_join_all(help).await? {
            jobs.iter().zip(of_one).for_each(|(&job, helpers)| costs[job].add_bytes_of(helpers));
        }
        Ok(costs)
    }

    /// Each of `askings` with its statements, and a line for each request of its board, copies included.
    pub(super) async fn trace(
        &self,
        askings: &[Asking],
        clock: impl Fn() -> Duration,
    ) -> Result<String> {
        let (traces, _) = self.ask_about::<String>(askings, clock, Order::Trace).await?;
        let lines = askings.iter().zip(traces);
        Ok(lines.map(|(asking, requests)| format!("\n{asking}{requests}")).collect())
    }

    /// What the machine of each of `askings` answers to an `order` about it, and all of them as each machine sees them.
    async fn ask_about<T: DeserializeOwned + Default + Clone>(
        &self,
        askings: &[Asking],
        clock: impl Fn() -> Duration,
        order: fn(Vec<Waiting>) -> Order,
    ) -> Result<(Vec<T>, Vec<Vec<Waiting>>)> {
        let asked_on = |machine| {
            (0..askings.len()).filter(move |&it| self.boards[askings[it].node].machine == machine)
        };
        let replies = self.machines.iter().enumerate().map(async |(at, machine)| {
            let waits = self.as_seen_on(at, askings, &clock).await?;
            let own = order(asked_on(at).map(|it| waits[it].clone()).collect());
            anyhow::Ok((waits, machine.order::<Vec<T>>(own).await?))
        });
        let (waits, replies): (Vec<_>, Vec<_>) = try_join_all(replies).await?.into_iter().unzip();
        let mut answers = vec![T::default(); askings.len()];
        for (machine, own) in replies.into_iter().enumerate() {
            asked_on(machine).zip(own).for_each(|(index, answer)| answers[index] = answer);
        }
        Ok((answers, waits))
    }

    /// `askings` by the clock and the numbers of one `machine`, on which the others' boards have none.
    async fn as_seen_on(
        &self,
        machine: usize,
        askings: &[Asking],
        clock: impl Fn() -> Duration,
    ) -> Result<Vec<Waiting>> {
        let mut readings = Vec::new();
        for _ in 0..CLOCK_READINGS {
            let sent = clock();
            let theirs: Duration = self.machines[machine].order(Order::Clock).await?;
            let took = clock() - sent;
            readings.push((took, sent + took / 2, theirs));
        }
        let (_, ours, theirs) = readings.into_iter().min().context("the clock was not read")?;
        let there = |time: Duration| (time + theirs).saturating_sub(ours + CLOCK_ERROR);
        let waiting = |Asking { node, during, .. }: &Asking| {
            let place = self.boards[*node];
            Waiting {
                node: if place.machine == machine { place.on_machine } else { usize::MAX },
                during: there(during.start)..there(during.end + 2 * CLOCK_ERROR),
            }
        };
        Ok(askings.iter().map(waiting).collect())
    }
}

/// The slow ones of boards that stand in these `sheds`: one shed in twenty, and one of every twenty other boards.
///
/// That is just under a tenth, so none need be among the first 90% to finish. A small farm keeps to that
/// share. It has a slow shed if one fits, and single boards make up the rest.
fn slow_boards(sheds: &[usize]) -> BTreeSet<usize> {
    let most = sheds.len() * (2 * SLOW_ONE_IN - 1) / (SLOW_ONE_IN * SLOW_ONE_IN);
    let (mut slow, mut others): (Vec<_>, Vec<_>) =
        (0..sheds.len()).partition(|&board| sheds[board] % SLOW_ONE_IN == 1);
    if slow.len() > most {
        (slow, others) = (Vec::new(), (0..sheds.len()).collect());
    }
    // One step more than an even one leads to another shed each time.
    let singles = most - slow.len();
    let step = others.len() / singles.max(1);
    slow.extend((0..singles).map(|single| others[single * step + (single + 2) % step]));
    slow.into_iter().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn just_under_a_tenth_of_the_boards_are_slow_in_whole_sheds_and_singly() {
        for (sheds, boards, whole_sheds, singles) in
            [(40, 700, 2, 33), (14, 42, 1, 1), (4, 68, 0, 6), (4, 12, 0, 1), (2, 4, 0, 0)]
        {
            let shed_of = Vec::from_iter((0..boards).map(|board| board % sheds));
            let slow = slow_boards(&shed_of);
            let is_whole = |shed| (shed..boards).step_by(sheds).all(|it| slow.contains(&it));
            assert_eq!((0..sheds).filter(|&shed| is_whole(shed)).count(), whole_sheds);
            assert_eq!(slow.iter().filter(|&&it| !is_whole(shed_of[it])).count(), singles);
        }
    }
}
