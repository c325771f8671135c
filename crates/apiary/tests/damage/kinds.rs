//! Every kind of key that the documents list, and what damage to it may cost.

use std::collections::BTreeSet;

/// What a client may see once an object is damaged. A wrong answer is never allowed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Verdict {
    /// Every request succeeds, even with all such objects damaged at once.
    CostsOnlyTime,
    /// Every request succeeds, though the swarm has to work round the damage.
    IsWorkedRound,
    /// A node that has yet to read the object answers `damaged`, and names it.
    IsAnError,
    /// The same, except that a query may do again the work whose record was lost.
    IsAnErrorUnlessLost,
}

/// Which of the objects that match a pattern are damaged.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Choice {
    All,
    First,
    Last,
    /// The third from the end, so that others lie on both sides of it.
    NearlyLast,
    /// A small swarm seldom has one, so one is made up under the pattern as its key.
    Planted(&'static str),
}

#[derive(Debug, Clone, Copy)]
pub(crate) struct Kind {
    /// As the documents spell it.
    pub(crate) documented: &'static str,
    /// Matches its keys in the fixture. `*` is any run of characters, and `?` any one.
    pub(crate) pattern: &'static str,
    pub(crate) choice: Choice,
    pub(crate) verdict: Verdict,
}

const fn kind(
    documented: &'static str,
    pattern: &'static str,
    choice: Choice,
    verdict: Verdict,
) -> Kind {
    Kind { documented, pattern, choice, verdict }
}

use Choice::{All, First, Last, NearlyLast, Planted};
use Verdict::{CostsOnlyTime, IsAnError, IsAnErrorUnlessLost, IsWorkedRound};

#[rustfmt::skip]
pub(crate) const KINDS: &[Kind] = &[
    kind("probes/<random>-<i>", "probes/00000000000000aa-0", Planted("racer 1"), CostsOnlyTime),
    kind("settings/<n>", "settings/0*", Last, IsAnError),
    kind("settings/hint", "settings/hint", All, CostsOnlyTime),
    kind("nodes/<node>/<n>", "nodes/*", All, IsWorkedRound),
    kind("roster/<n>", "roster/*", All, IsWorkedRound),
    kind("notices/<node>-<state>-<site>-[<disk>]-[<build>]", "notices/00000000000000aa-left-61", Planted(" "), CostsOnlyTime),
    kind("catalog/<n>", "catalog/0*", First, IsWorkedRound),
    kind("catalog/<n>", "catalog/0*", Last, IsAnError),
    kind("catalog/hint", "catalog/hint", All, CostsOnlyTime),
    kind("statements/<hash of an id>", "statements/????????????????????????????????", All, IsAnErrorUnlessLost),
    kind("statements/<hash of the page>.replies", "statements/*.replies", All, IsAnError),
    kind("lanes/<t>/<node>-<n>", "lanes/*", All, IsWorkedRound),
    kind("tables/<t>/_delta_log/<n>.json", "tables/t/_delta_log/*.json", NearlyLast, IsAnError),
    kind("tables/<t>/_delta_log/<n>.json", "tables/t/_delta_log/*.json", Last, IsAnError),
    kind("tables/<t>/_delta_log/<n>.checkpoint.parquet", "tables/t/_delta_log/*.parquet", Last, CostsOnlyTime),
    kind("tables/<t>/_delta_log/<n>.checkpoint.parquet", "tables/t/_delta_log/*.parquet", First, IsAnError),
    kind("tables/<t>/_delta_log/_last_checkpoint", "*/_last_checkpoint", All, CostsOnlyTime),
    kind("tables/<t>/data/<basis>-<node>-<random>.parquet", "tables/t/data/*", NearlyLast, IsAnError),
    kind("keys/<t>/<basis>-<random>-<checksum>", "keys/t/*", Last, IsAnError),
    kind("key-index/<t>/<random>.<i>", "key-index/t/00000000000000aa.0", Planted("a part"), CostsOnlyTime),
    kind("statement-trees/<n>", "statement-trees/00000000000000000000", Planted("1"), CostsOnlyTime),
    kind("given-up/<t>/<version>-<id>", "given-up/t/00000000000001000000-0000000000000001", Planted("[]"), CostsOnlyTime),
    kind("given-up/<t>/<version>-<id>.removed", "given-up/t/00000000000002000000-0000000000000001.removed", Planted("{}"), CostsOnlyTime),
    kind("hints/<t>/lost", "hints/t/lost", Planted(r#"{"next":1}"#), CostsOnlyTime),
    kind("hints/<t>/key-index", "hints/t/key-index", Planted("{}"), CostsOnlyTime),
    kind("floors/<t>/<n>", "floors/t/0*", Last, IsAnErrorUnlessLost),
    kind("floors/_swarm/<n>", "floors/_swarm/0*", All, IsWorkedRound),
    kind("floors/<t>/hint", "floors/t/hint", All, CostsOnlyTime),
    kind("floors/_swarm/hint", "floors/_swarm/hint", All, CostsOnlyTime),
    kind("hints/<t>/collected", "hints/*/collected", All, CostsOnlyTime),
    kind("hints/_swarm/swept", "hints/_swarm/swept", All, CostsOnlyTime),
    kind("hints/_swarm/hosts/<node>", "hints/_swarm/hosts/*", All, CostsOnlyTime),
    kind("measured/since", "measured/since", All, CostsOnlyTime),
    kind("hints/_swarm/measured", "hints/_swarm/measured", All, CostsOnlyTime),
    kind("summaries/<t>/<data file>.<i>.parquet", "summaries/*.parquet", All, CostsOnlyTime),
    kind("summaries/<t>/<data file>.series", "summaries/*.series", All, CostsOnlyTime),
    kind("packs/<t>/<random>.<i>.parquet", "packs/*.parquet", All, CostsOnlyTime),
    // Only `apiary load` reads it, and gets `damaged`.
    kind("loads/<t>/<table id>/<hash>", "loads/t/00000000-0000-0000-0000-0000000000aa/aa", Planted("{}"), CostsOnlyTime),
    kind("packs/<t>/index.1", "packs/*/index.1", All, IsWorkedRound),
    kind("packs/<t>/index.open", "packs/*/index.open", All, CostsOnlyTime),
    kind("packs/<t>/<random>.members", "packs/t/000000000000000000000000000000aa.members", Planted("members"), CostsOnlyTime),
    kind("packs/<t>/made/<task>.<random>", "packs/t/made/000000000000000000000000000000aa.000000000000000000000000000000bb", Planted("receipt"), CostsOnlyTime),
    kind("packs/<t>/fold", "packs/t/fold", Planted("fold"), CostsOnlyTime),
    kind("partials/<t>/<shape>.<first>.<last>.<cells>.<rows>.<random>.parquet", "partials/*.parquet", All, CostsOnlyTime),
    kind("hints/<t>/right-of-way-delete", "hints/t/right-of-way-delete", Planted("delete"), CostsOnlyTime),
    kind("-upkeep", "hints/t/right-of-way-upkeep", Planted("upkeep"), CostsOnlyTime),
    kind("-repair", "hints/t/right-of-way-repair", Planted("repair"), CostsOnlyTime),
    kind("hints/<t>/receipts/<statement>-<name>", "hints/t/receipts/000000000000000000000000000000aa-plan.json", Planted("{}"), CostsOnlyTime),
    kind("hints/<t>/upkeep", "hints/*/upkeep", All, CostsOnlyTime),
    kind("hints/<t>/outline", "hints/*/outline", All, CostsOnlyTime),
    kind("hints/<t>/manifest-list", "hints/t/manifest-list", Planted("{}"), CostsOnlyTime),
    kind("manifests/<t>/<hash>", "manifests/t/000000000000000000000000000000aa", Planted("entries"), CostsOnlyTime),
    kind("hints/<t>/bell-<i>", "hints/*/bell-*", All, CostsOnlyTime),
    kind("repairs/<t>/<n>/", "repairs/t/00000000000000000001/report", Planted("{}"), CostsOnlyTime),
    kind("board/SLOT", "board/*", All, IsWorkedRound),
    kind("hints/_swarm/board", "hints/_swarm/board", Planted("1"), CostsOnlyTime),
    kind("hints/_swarm/bundles/<node>-<random>", "hints/_swarm/bundles/00000000000000aa-00000000000000aa", Planted("parts"), CostsOnlyTime),
    kind("hints/_swarm/silent-<i>", "hints/_swarm/silent-0", Planted("{}"), CostsOnlyTime),
    kind("hints/_swarm/unsettled/<hash>", "hints/_swarm/unsettled/aa", Planted("{}"), CostsOnlyTime),
    kind("hints/_swarm/running/<node>", "hints/_swarm/running/00000000000000aa", Planted("{}"), CostsOnlyTime),
    kind("hints/_swarm/stops/<node>.<n>", "hints/_swarm/stops/00000000000000aa.0", Planted("{}"), CostsOnlyTime),
    kind("hints/_swarm/forwarders/<hash>", "hints/_swarm/forwarders/aa", Planted("{}"), CostsOnlyTime),
    kind("hints/_swarm/laggards", "hints/_swarm/laggards", Planted("{}"), CostsOnlyTime),
    kind("hints/_swarm/asked", "hints/_swarm/asked", Planted("{}"), CostsOnlyTime),
    kind("jobs/KEY/job", "jobs/*/job", Last, IsAnErrorUnlessLost),
    kind("jobs/KEY/job.copy", "jobs/*/job.copy", All, CostsOnlyTime),
    kind("jobs/KEY/NONCE/tasks/STAGE.INDEX/SLOT", "jobs/*/tasks/*", Last, IsAnErrorUnlessLost),
    kind("jobs/KEY/NONCE/out/STAGE.INDEX.RANDOM/", "jobs/*/out/?.*", Last, IsAnError),
    kind("jobs/KEY/NONCE/out/answer.RANDOM/", "jobs/*/out/answer.*", First, IsAnError),
    kind("jobs/KEY/NONCE/progress/NODE", "{job}/progress/1", Planted("{}"), CostsOnlyTime),
    kind(
        "jobs/KEY/NONCE/rounds/SLOT",
        "{job}/rounds/00000000000000000000",
        Planted("{}"),
        CostsOnlyTime,
    ),
    kind("jobs/KEY/NONCE/tallies/STAGE.INDEX", "{job}/tallies/1.0", Planted("{}"), CostsOnlyTime),
    kind("jobs/KEY/NONCE/driver", "{job}/driver", Planted("1"), CostsOnlyTime),
    kind("jobs/KEY/NONCE/parts/STAGE.INDEX.PART", "{job}/parts/0.0.0", Planted("{}"), CostsOnlyTime),
    kind("jobs/KEY/NONCE/manifests/STAGE", "{job}/manifests/0", Planted("[]"), CostsOnlyTime),
    kind("jobs/KEY/NONCE/end", "jobs/*/end", Last, IsAnErrorUnlessLost),
    kind("jobs/KEY/NONCE/last-step", "jobs/*/last-step", Last, IsAnErrorUnlessLost),
    kind("jobs/KEY/NONCE/attended", "{job}/attended", Planted("0"), CostsOnlyTime),
    kind("jobs/KEY/NONCE/refused", "{job}/refused", Planted("{}"), CostsOnlyTime),
    kind("jobs/KEY/NONCE/answered", "jobs/*/answered", Last, IsAnErrorUnlessLost),
    kind("jobs/KEY/NONCE/kept", "jobs/*/kept", Last, IsAnErrorUnlessLost),
    kind("jobs/KEY/NONCE/answered.copy", "jobs/*/answered.copy", All, CostsOnlyTime),
    kind("jobs/KEY/NONCE/kept.copy", "jobs/*/kept.copy", All, CostsOnlyTime),
    kind("jobs/KEY/note", "{job}/note", Planted("{}"), CostsOnlyTime),
    kind("jobs/KEY/working", "{job}/working", Planted("0"), CostsOnlyTime),
    kind("jobs/KEY/awaited", "{job}/awaited", Planted("[0,0]"), CostsOnlyTime),
];

/// The keys in the first column of the table in `page` whose first heading is `key`.
fn documented_keys(page: &str) -> impl Iterator<Item = &str> {
    let table = page.lines().skip_while(|line| !line.starts_with("| key |")).skip(2);
    let rows = table.take_while(|line| line.starts_with('|'));
    // That row only points to the other page.
    let cells = rows.filter(|row| !row.contains("see [jobs.md]")).map(|row| row.split('|').nth(1));
    cells.flat_map(|cell| cell.unwrap().split('`').skip(1).step_by(2))
}

#[test]
fn every_documented_kind_of_key_has_a_verdict() {
    let pages = [
        include_str!("../../../../docs/internals/protocol.md"),
        include_str!("../../../../docs/internals/jobs.md"),
    ];
    let documented: BTreeSet<_> = pages.into_iter().flat_map(documented_keys).collect();
    assert_eq!(documented, KINDS.iter().map(|kind| kind.documented).collect());
}
