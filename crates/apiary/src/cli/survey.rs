//! What `apiary check` and `apiary repair` find out about a bucket apart from its tables.

use std::io::{self, Write};

use anyhow::{Result, ensure};
use apiary_bucket::{Bucket, Findings, Slot};
use apiary_swarm::jobs::JobSurvey;
use apiary_swarm::repair::SwarmSurvey;
use apiary_table::TableName;
use apiary_table::check::{CatalogSurvey, Depth, StatementSurvey};

use crate::settings::SettingsSurvey;

/// The state of everything in a bucket that belongs to no table.
pub(super) struct BucketSurvey {
    pub(super) settings: SettingsSurvey,
    swarm: SwarmSurvey,
    catalog: CatalogSurvey,
    statements: StatementSurvey,
    jobs: JobSurvey,
    partials: Findings,
    bucket: Bucket,
}

impl BucketSurvey {
    /// Fails on a bucket that is empty, is being restored, or has a format that is too new.
    pub(super) async fn make(bucket: &Bucket, depth: Depth) -> Result<BucketSurvey> {
        let swarm = SwarmSurvey::make(bucket).await?;
        let catalog = CatalogSurvey::make(bucket).await?;
        let has_tables = !catalog.names().is_empty();
        let filled_before = swarm.settings_filled_before().max(Slot(has_tables.into()));
        let settings = SettingsSurvey::make(bucket, filled_before).await?;
        // These can be very many, and damage to one fails only one query id.
        let (mut statements, mut jobs, mut partials) = Default::default();
        if depth == Depth::Contents {
            statements = StatementSurvey::make(bucket).await?;
            jobs = JobSurvey::make(bucket, apiary_query::distributed::is_intact_output).await?;
            partials = apiary_upkeep::partials::survey(bucket).await?;
        }
        let survey = BucketSurvey {
            settings,
            swarm,
            catalog,
            statements,
            jobs,
            partials,
            bucket: bucket.clone(),
        };
        ensure!(
            has_tables || !survey.findings().is_empty(),
            "there are no tables in {}",
            bucket.address()
        );
        Ok(survey)
    }

    /// The tables that were asked for, or else all.
    pub(super) fn choose(&self, asked: &[TableName]) -> Result<Vec<TableName>> {
        let known = self.catalog.names();
        if let Some(unknown) = asked.iter().find(|name| !known.contains(name)) {
            return Err(apiary_table::Error::NotFound(unknown.clone()).into());
        }
        Ok(if asked.is_empty() { known.iter().cloned().collect() } else { asked.to_vec() })
    }

    pub(super) fn findings(&self) -> Findings {
        let mut findings = self.settings.findings();
        findings.extend(self.swarm.findings());
        findings.extend(self.catalog.findings());
        findings.extend(self.statements.findings());
        findings.extend(self.jobs.findings());
        findings.extend(self.partials.clone());
        findings
    }

    pub(super) fn needs_mending(&self) -> bool {
        self.settings.needs_mending()
            || self.swarm.needs_mending()
            || self.catalog.needs_mending()
            || self.statements.needs_mending()
            || !self.jobs.findings().is_empty()
    }

    /// The swarm's floors come first, since they carry the news of mended settings.
    pub(super) async fn mend(&self, keep_tokens: bool) -> Result<()> {
        self.swarm.mend().await?;
        self.settings.mend(keep_tokens).await?;
        self.catalog.mend().await?;
        self.statements.mend(&self.bucket).await?;
        Ok(self.jobs.mend(&self.bucket).await?)
    }
}

pub(super) fn print_findings(out: &mut impl Write, findings: &Findings) -> io::Result<()> {
    for (key, reason) in &findings.damage {
        writeln!(out, "  {key}: {reason}")?;
    }
    for (key, reason) in &findings.harmless {
        writeln!(out, "  {key}: {reason} (harmless)")?;
    }
    Ok(())
}
