//! A repair's plan or outcome, in words.

use std::io::{self, Write};

use apiary_table::repair::{LostFile, LostKeys, Overlap, Report, SetAside, Source, Versions};

use crate::cli::count;
use crate::cli::survey::{BucketSurvey, print_findings};
use crate::settings::LostTokens;

pub(super) fn write(
    out: &mut impl Write,
    survey: &BucketSurvey,
    lost_tokens: &Option<LostTokens>,
    tables: &[Report],
) -> io::Result<()> {
    if survey.needs_mending() {
        writeln!(out, "the swarm's own objects:")?;
        print_findings(out, &survey.findings())?;
        match lost_tokens {
            None => writeln!(out, "  They are put back or superseded, and nothing is lost.")?,
            Some(LostTokens { revoked, kept }) => {
                writeln!(out, "  LOST: the last change to the tokens. Clients need a token.")?;
                for name in revoked {
                    writeln!(out, "    {name} is revoked, in case that change had revoked it")?;
                }
                for name in kept {
                    writeln!(out, "    {name} works, although that change may have revoked it")?;
                }
            }
        }
    }
    tables.iter().try_for_each(|report| table(out, report))
}

fn table(out: &mut impl Write, report: &Report) -> io::Result<()> {
    writeln!(out, "{}:", report.table)?;
    for (key, why) in &report.damage {
        writeln!(out, "  {key}: {why}")?;
    }
    for (key, source) in &report.put_back {
        let how = match source {
            Source::Checksum => "by turning one bit back",
            Source::Backup => "from the backup",
            Source::Recomputed => "by computing it again",
        };
        writeln!(out, "  Put back {how}: {key}")?;
    }
    if !report.deleted.is_empty() {
        writeln!(out, "  Deleted: {} of no use.", count(report.deleted.len() as u64, "object"))?;
    }
    for taken in &report.taken_back {
        writeln!(out, "  Taken back: {}.", file(taken))?;
    }
    if report.rows_sent_again > 0 {
        let rows = count(report.rows_sent_again, "row");
        writeln!(out, "  Not taken back: {rows} that the table has been sent again.")?;
    }
    if !report.taken_back.is_empty() {
        writeln!(out, "  No DELETE or UPDATE since the earlier repair has seen those rows.")?;
    }
    losses(out, report)?;
    if !(report.lost_versions.is_empty()
        && report.lost_files.is_empty()
        && report.undone_writes.is_empty())
    {
        writeln!(
            out,
            "  If the store is only missing a drive, bring that back first, or repair again when it is back."
        )?;
    }
    if report.begins_anew {
        let at = report.version.map(|version| format!(" at version {version}")).unwrap_or_default();
        writeln!(out, "  The ledger begins anew{at}, so earlier versions can no longer be read.")?;
    }
    if let Some(version) = report.version {
        let folder = format!("repairs/{}/{version:020}/", report.table);
        writeln!(out, "  This report, and what was damaged or set aside, are kept in {folder}")?;
    }
    if let Some(version) = report.finishes {
        let key = format!("repairs/{}/{version:020}/report.json", report.table);
        writeln!(out, "  An earlier repair was interrupted at its end. What it lost is in {key}")?;
    }
    let has_losses = report.has_losses() || report.finishes.is_some();
    let nothing_lost = if has_losses { "" } else { " No row or key is lost." };
    writeln!(out, "  The table has {}.{nothing_lost}", count(report.rows, "row"))
}

fn losses(out: &mut impl Write, report: &Report) -> io::Result<()> {
    for lost in &report.lost_versions {
        writeln!(out, "  LOST: {}, with any write, DELETE, ALTER or DROP there.", versions(lost))?;
    }
    if report.is_rebuilt_from_files {
        writeln!(out, "  The list of files is made from the bucket, so deleted rows may be back.")?;
    }
    if report.may_undo_changes {
        writeln!(
            out,
            "  IN DOUBT: the rows that are taken back. Not all changes since the earlier repair are known, so any \
             that were sent again and then updated or deleted are back as they were."
        )?;
    }
    if report.has_inferred_columns {
        writeln!(
            out,
            "  A lost version gave the table other columns. They are taken from its newest file."
        )?;
    }
    if report.doubts_figures {
        writeln!(
            out,
            "  IN DOUBT: the figures of expired rows. The materialized views that need them refuse to be read \
             until what is lost is back, or until ALTER MATERIALIZED VIEW ... SET (missing_rows = 'ignore')."
        )?;
    }
    if report.has_lost_options {
        writeln!(
            out,
            "  LOST: the table's options, and with its id all its keys. Use ALTER TABLE."
        )?;
    }
    let advice = match report.table.is_of_expired_keys() {
        true => {
            "IN DOUBT: which rows of those times have expired. They are refused from now on, since a materialized \
                 view might count them twice. Send none again if the table's key has no time."
        }
        false => "Send those rows again under new keys.",
    };
    for lost in &report.lost_files {
        writeln!(out, "  LOST: {}. {advice}", file(lost))?;
    }
    for adopted in &report.adopted {
        writeln!(out, "  Adopted: {}.", file(adopted))?;
    }
    for SetAside { file: stray, overlap } in &report.set_aside {
        match overlap {
            Overlap::None => writeln!(out, "  NOT IN THE TABLE, set aside: {}.", file(stray))?,
            Overlap::Some => writeln!(out, "  Set aside: {}, some also elsewhere.", file(stray))?,
            Overlap::Updated => writeln!(
                out,
                "  NOT IN THE TABLE, set aside: {}. The table may have them with other values, from before or after \
                 a lost UPDATE or transaction. Load any that it lacks.",
                file(stray)
            )?,
            Overlap::All => writeln!(out, "  Set aside: {}, all also elsewhere.", file(stray))?,
            Overlap::Unknown => writeln!(
                out,
                "  Set aside: {}, which is unreadable or does not fit the table.",
                stray.key
            )?,
        }
    }
    for LostKeys { count: keys, versions: used_in, are_applied } in &report.lost_keys {
        let keys = keys.map_or("any idempotency keys".into(), |it| count(it, "idempotency key"));
        let advice = match are_applied {
            true => "Sending those requests again would apply them twice.",
            false => "Those requests can be sent again as they were.",
        };
        writeln!(out, "  LOST: {keys} of {}. {advice}", versions(used_in))?;
    }
    if report.has_lost_its_key {
        writeln!(
            out,
            "  The primary key is dropped, since later rows show that a lost version did so."
        )?;
    }
    if report.superseded_rows > 0 {
        let rows = count(report.superseded_rows, "row");
        writeln!(out, "  Left out {rows} whose key a later row has.")?;
    }
    for version in &report.undone_writes {
        writeln!(
            out,
            "  LOST: the UPDATE, upsert, transaction or RESTORE in version {version}, with its new rows. \
             Send it again under a new key or id."
        )?;
    }
    for version in &report.undone_alterations {
        writeln!(
            out,
            "  UNDONE: some of the ALTERs up to version {version}, since they could cost rows or undo later ones. \
             See SHOW CREATE TABLE, and run again those that you still want."
        )?;
    }
    for version in &report.undone_deletes {
        writeln!(
            out,
            "  UNDONE: the DELETE in version {version}, or whatever else removed rows there. Delete them again, with a new id."
        )?;
    }
    Ok(())
}

fn versions(Versions { first, last }: &Versions) -> String {
    if first == last { format!("version {first}") } else { format!("versions {first} to {last}") }
}

fn file(LostFile { key, rows, times }: &LostFile) -> String {
    let times = times.map(|(first, last)| format!(" from {first} to {last}")).unwrap_or_default();
    format!("{key}, {}{times}", count(*rows, "row"))
}
