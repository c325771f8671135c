//! Checking the catalog against the ledgers in the bucket, and mending it. It decides nothing, so
//! an entry with every name that is known from anywhere is as good as the one that was lost.

use std::collections::BTreeSet;

use apiary_bucket::{Bucket, Chain, Claim, Findings, Slot, Survey};

use crate::name::{CATALOG, HINTS, TABLES};
use crate::{Result, TableName};

type Names = BTreeSet<TableName>;

/// The state of the catalog.
#[derive(Debug)]
pub struct CatalogSurvey {
    chain: Survey<Names>,
    names: Names,
}

impl CatalogSurvey {
    /// Reads the whole catalog, and lists the tables.
    pub async fn make(bucket: &Bucket) -> Result<CatalogSurvey> {
        // Listed first, since a name is entered before anything is stored under it.
        let (lines, hints) = futures::try_join!(bucket.list(TABLES), bucket.list(HINTS))?;
        let name = |key: &str| TableName::parse(key.split('/').nth(1)?).ok();
        let mut names: Names = lines.iter().filter_map(|line| name(&line.key)).collect();
        // A node's report of a loss may be all that is left of a table that was made just before a power cut.
        let reported = |key: &str| name(key).filter(|name| name.lost_key() == key);
        names.extend(hints.iter().filter_map(|line| reported(&line.key)));
        let gather = |entry: &Names| names.extend(entry.iter().cloned());
        let chain = Chain::new(bucket.clone(), CATALOG);
        let chain = chain.survey(Slot::FIRST, Slot::FIRST, gather).await?;
        Ok(CatalogSurvey { chain, names })
    }

    /// Every name that a table has had.
    pub fn names(&self) -> &BTreeSet<TableName> {
        &self.names
    }

    /// What is wrong.
    pub fn findings(&self) -> Findings {
        let mut findings = self.chain.findings();
        if let Some(name) = self.forgotten().filter(|_| !self.chain.has_lost_its_head()) {
            let why = format!("it is missing, so the catalog lacks table {name}");
            findings.damage.insert(self.chain.key(self.chain.next), why);
        }
        findings
    }

    /// Whether [`CatalogSurvey::mend`] has anything to do.
    pub fn needs_mending(&self) -> bool {
        !self.findings().is_empty()
    }

    /// Leaves the catalog without gaps, and with every name in its last entry.
    pub async fn mend(&self) -> Result<()> {
        self.chain.correct_flipped().await?;
        if self.chain.has_lost_its_head() || self.forgotten().is_some() {
            let (mut slot, mut names) = (self.chain.next, self.names.clone());
            while let Claim::Lost(theirs) = self.chain.chain().claim(slot, &names).await? {
                names.extend(theirs);
                slot = slot.next();
            }
        }
        Ok(self.chain.replace_lost(|_| self.names.clone()).await?)
    }

    fn forgotten(&self) -> Option<&TableName> {
        let last = self.chain.last_sound.as_ref();
        self.names.iter().find(|name| last.is_none_or(|(_, names)| !names.contains(name)))
    }
}
