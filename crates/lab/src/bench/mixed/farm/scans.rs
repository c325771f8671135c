//! The corpus's scans, each asked for the first time, by three people at once.
//!
//! The dense hours stand for the farm's six months, and each question's period is shortened to match. So a
//! board that has its true share of all rows also has its true share of each scan.

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use rand::seq::SliceRandom;

use super::deck::{Deck, question};
use super::sheds::{Purpose, Sheds};

const AT_ONCE: usize = 3;

pub(super) async fn ask(sheds: &Sheds<'_>, deck: &Deck) -> Result<()> {
    let (args, mut rng) = (sheds.args, sheds.rng("scans", 0));
    let mut cards = Vec::from_iter((0..args.passes).flat_map(|_| &deck.scans));
    let mut boards = Vec::from_iter(0..args.all_boards());
    cards.shuffle(&mut rng);
    boards.shuffle(&mut rng);
    let cards = cards.into_iter().zip(boards.into_iter().cycle()).enumerate();
    let askings = cards.map(async |(index, (entry, board))| {
        sheds.ask(Purpose::Corpus, question(sheds, &[entry], index)?, board).await;
        Ok(())
    });
    stream::iter(askings).buffer_unordered(AT_ONCE).try_collect().await
}
