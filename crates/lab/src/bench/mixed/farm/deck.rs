//! The corpus as a shuffled deck, so that every build is asked the same questions on the same boards.

use anyhow::Result;
use futures::future::join_all;
use futures::{StreamExt, stream};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_distr::Exp1;

use super::play::Farm;
use crate::bench::mixed::PANELS;
use crate::bench::mixed::corpus::Entry;
use crate::bench::questions::Class;

/// There is a dashboard for every so many look-ups and routine questions, as in the mixed run.
const QUESTIONS_PER_DASHBOARD: usize = 4;

impl Farm<'_> {
    /// Sends the light questions at random moments to random boards, so often that each board is asked as
    /// seldom as one of 700 is. Nobody waits for an answer before the next is sent, so a slow build gets no less load.
    pub(super) async fn ask_corpus(&self) -> Result<()> {
        let (boards, mut rng) = (self.sheds.boards(), self.rng("deck", 0));
        let [look_ups, routine, value] =
            [Class::LookUp, Class::Routine, Class::Value].map(|it| self.questions.of_class(it));
        let (panels, mut cards) = (Vec::from_iter(look_ups.iter().chain(routine)), Vec::new());
        for _ in 0..self.script.passes {
            cards.extend(panels.iter().copied().chain(value).map(|entry| vec![entry]));
            for _ in 0..panels.len() / QUESTIONS_PER_DASHBOARD {
                cards.push(panels.choose_multiple(&mut rng, PANELS).copied().collect());
            }
        }
        cards.shuffle(&mut rng);

        let mean_gap = self.script.asked_every.div_f64(boards as f64);
        let mut due = tokio::time::Instant::now();
        let askings = cards.iter().enumerate().map(|(index, entries)| {
            due += mean_gap.mul_f64(rng.sample(Exp1));
            let board = rng.random_range(0..boards);
            async move {
                tokio::time::sleep_until(due).await;
                self.ask_card(entries, index, board).await;
            }
        });
        join_all(askings).await;
        Ok(())
    }

    /// Asks two scans of every row by themselves. Then the scanners ask each scan of the corpus, each on another board.
    pub(super) async fn ask_scans(&self) -> Result<()> {
        self.scan_every_row().await?;
        let (scans, mut rng) = (self.questions.of_class(Class::Scan), self.rng("scans", 0));
        let mut cards = Vec::from_iter((0..self.script.passes).flat_map(|_| scans));
        let mut boards = Vec::from_iter(0..self.sheds.boards());
        cards.shuffle(&mut rng);
        boards.shuffle(&mut rng);
        let cards = cards.into_iter().zip(boards.into_iter().cycle()).enumerate();
        let ask = async |(index, (entry, board))| self.ask_card(&[entry], index, board).await;
        stream::iter(cards).for_each_concurrent(self.script.scanners.max(1), ask).await;
        Ok(())
    }

    async fn ask_card(&self, entries: &[&Entry], index: usize, board: usize) {
        let (mut rng, now) = (self.rng("question", index), self.desk.present.now());
        self.ask(self.questions.question(entries, &mut rng, now), board).await;
    }
}
