//! The corpus as a shuffled deck. Its questions are sent at random moments to random boards, so often
//! that each board is asked as seldom as one of 700 is.
//!
//! Nobody waits for an answer before the next question is sent, so a slow build gets no less load.

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_distr::Exp1;

use super::sheds::{Purpose, Sheds};
use super::{Act, Args, millis};
use crate::bench::farm::{HISTORY, READINGS};
use crate::bench::mixed::corpus::Entry;
use crate::bench::mixed::{PANELS, data};
use crate::bench::questions::{Class, Question};

/// There is a dashboard for every so many look-ups and routine questions, as in the mixed run.
const QUESTIONS_PER_DASHBOARD: usize = 4;

/// The questions that a run asks.
pub(super) struct Deck {
    /// Look-ups, routine and value questions.
    pub(super) entries: Vec<Entry>,
    pub(super) scans: Vec<Entry>,
    /// Those that would read the padding, since they name no end of time, or a reading that is not kept.
    pub(super) left_out: Vec<&'static str>,
}

/// The files of the corpus that are asked.
pub(super) fn files(held_out: bool) -> &'static [&'static str] {
    if held_out { &["farm-held-out.sql"] } else { &["tuning.sql", "farm.sql"] }
}

pub(super) fn read(args: &Args) -> Result<Deck> {
    let mut entries = args.corpus.read_or(files(args.held_out))?;
    entries.retain(|entry| entry.class != Class::Scan || args.acts.contains(&Act::Scans));
    let unkept = data::unkept_readings(&args.only_readings)?;
    for entry in &mut entries {
        entry.spellings.retain(|spelling| args.files == 0 || spelling.has_an_end_for(READINGS));
        entry.spellings.retain(|spelling| !unkept.iter().any(|name| spelling.mentions(name)));
    }
    let left_out = entries.extract_if(.., |entry| entry.spellings.is_empty());
    let left_out = left_out.map(|entry| entry.name).collect();
    ensure!(!entries.is_empty(), "no question can be asked: scans and {left_out:?} are left out");
    let part = millis(args.dense) as f64 / (HISTORY.end - HISTORY.start) as f64;
    let scans = entries.extract_if(.., |entry| entry.class == Class::Scan);
    let scans = scans.map(|entry| entry.with_period_times(part.min(1.0))).collect();
    Ok(Deck { entries, scans, left_out })
}

pub(super) async fn ask(sheds: &Sheds<'_>, deck: &Deck) -> Result<()> {
    let (args, mut rng) = (sheds.args, sheds.rng("deck", 0));
    let panels = Vec::from_iter(deck.entries.iter().filter(|entry| entry.class != Class::Value));
    let mut cards = Vec::new();
    for _ in 0..args.passes {
        cards.extend(deck.entries.iter().map(|entry| vec![entry]));
        for _ in 0..panels.len() / QUESTIONS_PER_DASHBOARD {
            cards.push(panels.choose_multiple(&mut rng, PANELS).copied().collect());
        }
    }
    cards.shuffle(&mut rng);

    let mean_gap = args.asked_every.div_f64(args.all_boards() as f64);
    let mut due = tokio::time::Instant::now();
    let askings = cards.iter().enumerate().map(|(index, entries)| {
        due += mean_gap.mul_f64(rng.sample(Exp1));
        let board = rng.random_range(0..args.all_boards());
        async move {
            tokio::time::sleep_until(due).await;
            sheds.ask(Purpose::Corpus, question(sheds, entries, index)?, board).await;
            anyhow::Ok(())
        }
    });
    try_join_all(askings).await.map(drop)
}

/// One question, or a dashboard of several.
pub(super) fn question(sheds: &Sheds, entries: &[&Entry], index: usize) -> Result<Question> {
    let mut rng = sheds.rng("question", index);
    let mut question = Question { class: Class::Dashboard, shape: "dashboard", queries: vec![] };
    for entry in entries {
        let spelling = entry.spellings.choose(&mut rng).expect("each question has a spelling");
        question.queries.push(sheds.fill(entry, spelling, sheds.present.now(), &mut rng)?);
        if entries.len() == 1 {
            (question.class, question.shape) = (entry.class, spelling.name);
        }
    }
    Ok(question)
}
