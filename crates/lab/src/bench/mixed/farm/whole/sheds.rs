//! All the sheds, as the users' side sees them.
//!
//! Boards are numbered across the sheds: first each shed's first board, then each one's second. So a
//! client that gives up on a board tries another shed next, and writer *i* belongs to shed *i* mod 40.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use reqwest::Method;
use serde::de::DeserializeOwned;

use super::super::cost::{Cost, Waiting};
use super::super::sheds::Asking;
use super::downloads::Download;
use super::shed::{FIRST_BOARD_PORT, ORDERS_PORT, Order, STORE_PORT, Status};
use crate::proxy::Label;
use crate::{Client, Counts};

/// The quickest of so many readings of a shed's clock counts.
const CLOCK_READINGS: usize = 5;
/// A wait is widened by this at both ends, since the clocks of two machines are compared no better.
const CLOCK_ERROR: Duration = Duration::from_millis(10);
const ORDER_LIMIT: Duration = Duration::from_secs(300);

pub(super) struct Sheds {
    hosts: Vec<String>,
    orders: Client,
    /// Each board's number within its shed, and that shed.
    boards: Vec<(usize, usize)>,
}

impl Sheds {
    pub(super) async fn find(hosts: &[String]) -> Result<Sheds> {
        let orders = Client::new(hosts.iter().map(|host| format!("http://{host}:{ORDERS_PORT}")));
        let orders = orders.timeout(ORDER_LIMIT);
        let mut sheds = Sheds { hosts: hosts.to_vec(), orders, boards: Vec::new() };
        for (shed, status) in sheds.statuses().await?.iter().enumerate() {
            sheds.boards.extend((0..status.boards).map(|board| (board, shed)));
        }
        sheds.boards.sort_unstable();
        Ok(sheds)
    }

    pub(super) fn count(&self) -> usize {
        self.hosts.len()
    }

    pub(super) fn boards(&self) -> usize {
        self.boards.len()
    }

    /// A client of all the boards.
    pub(super) fn client(&self) -> Client {
        Client::new(self.boards.iter().map(|&(board, shed)| {
            format!("http://{}:{}", self.hosts[shed], usize::from(FIRST_BOARD_PORT) + board)
        }))
    }

    pub(super) fn store_url(&self) -> String {
        format!("http://{}:{STORE_PORT}", self.hosts[0])
    }

    pub(super) async fn order<T: DeserializeOwned>(&self, shed: usize, order: &Order) -> Result<T> {
        let answer = async {
            let reply = self.orders.at(shed).request(Method::POST, "/").json(order).send().await?;
            ensure!(reply.status().is_success(), reply.text().await?);
            Ok(reply.json().await?)
        };
        answer.await.with_context(|| format!("an order to the shed at {}", self.hosts[shed]))
    }

    pub(super) async fn order_all(&self, order: Order) -> Result<()> {
        self.ask_all::<()>(order).await.map(drop)
    }

    pub(super) async fn statuses(&self) -> Result<Vec<Status>> {
        self.ask_all(Order::Status).await
    }

    /// They are among the trips that [`Sheds::costs`] last took.
    pub(super) async fn largest_downloads(&self) -> Result<Vec<Download>> {
        let of_each_shed = self.ask_all::<Vec<Download>>(Order::LargestDownloads).await?;
        Ok(Download::largest(of_each_shed.into_iter().flatten()))
    }

    async fn ask_all<T: DeserializeOwned>(&self, order: Order) -> Result<Vec<T>> {
        try_join_all((0..self.count()).map(|shed| self.order(shed, &order))).await
    }

    /// The traffic in every shed's status, with the boards numbered as here.
    pub(super) fn counts(&self, statuses: &[Status]) -> Counts {
        let of_each_shed = statuses.iter().enumerate().flat_map(|(shed, status)| {
            status.counts.iter().map(move |(label, count)| {
                let node = label.node.and_then(|it| self.boards.binary_search(&(it, shed)).ok());
                (Label { node, ..label.clone() }, *count)
            })
        });
        of_each_shed.collect()
    }

    /// The cost of each of `askings`, whose times are by `clock`, from the trips since they were last
    /// taken. Those are too many to gather, so each shed works out its own part.
    pub(super) async fn costs(
        &self,
        askings: &[Asking],
        clock: impl Fn() -> Duration,
    ) -> Result<Vec<Cost>> {
        self.order_all(Order::TakeTrips).await?;
        let asked_in =
            |shed| (0..askings.len()).filter(move |&it| self.boards[askings[it].node].1 == shed);
        let own_costs = (0..self.count()).map(async |shed| {
            let waits = self.as_seen_in(shed, askings, &clock).await?;
            let own = Order::OwnCosts(asked_in(shed).map(|it| waits[it].clone()).collect());
            anyhow::Ok((waits, self.order::<Vec<Cost>>(shed, &own).await?))
        });
        let (waits, own_costs): (Vec<_>, Vec<_>) =
            try_join_all(own_costs).await?.into_iter().unzip();
        let mut costs = vec![Cost::default(); askings.len()];
        for (shed, own) in own_costs.into_iter().enumerate() {
            asked_in(shed).zip(own).for_each(|(index, cost)| costs[index] = cost);
        }

        let jobs = Vec::from_iter((0..costs.len()).filter(|&index| costs[index].is_a_job));
        let help = waits.into_iter().enumerate().map(async |(shed, waits)| {
            self.order::<Vec<Cost>>(shed, &Order::HelpersCosts { waits, jobs: jobs.clone() }).await
        });
        for of_a_shed in try_join_all(help).await? {
            jobs.iter().zip(of_a_shed).for_each(|(&job, helpers)| costs[job].add_bytes_of(helpers));
        }
        Ok(costs)
    }

    /// `askings` by the clock and the numbers of one `shed`, in which other sheds' boards have none.
    async fn as_seen_in(
        &self,
        shed: usize,
        askings: &[Asking],
        clock: impl Fn() -> Duration,
    ) -> Result<Vec<Waiting>> {
        let mut readings = Vec::new();
        for _ in 0..CLOCK_READINGS {
            let sent = clock();
            let theirs: Duration = self.order(shed, &Order::Clock).await?;
            let took = clock() - sent;
            readings.push((took, sent + took / 2, theirs));
        }
        let (_, ours, theirs) = readings.into_iter().min().context("the clock was not read")?;
        let there = |time: Duration| (time + theirs).saturating_sub(ours + CLOCK_ERROR);
        let waiting = |Asking { node, during, .. }: &Asking| {
            let (board, its_shed) = self.boards[*node];
            Waiting {
                node: if its_shed == shed { board } else { usize::MAX },
                during: there(during.start)..there(during.end + 2 * CLOCK_ERROR),
            }
        };
        Ok(askings.iter().map(waiting).collect())
    }
}
