//! Drives the production logic of payments against a mock ledger.

mod advice;
mod corrections;
mod coverage;
mod generated_keys;
mod host;
mod integrity;
mod invoices;
mod ledger;
mod matching;
mod migration;
mod races;
mod retries;
mod scenarios;

#[derive(Clone, Copy, Debug, PartialEq)]
enum PlantedBug {
    /// Any id exempts a row from the comparison of amounts.
    TrustsAnyId,
    /// Only payments from the same account match.
    ComparesPayers,
    /// `--skip-paid` counts every row that has a match as paid.
    SkipsAnyMatch,
    IgnoresPrograms,
    /// No page reports a gap.
    IgnoresPruning,
    IgnoresFeedPruning,
    /// The heights of release 1 count as having no payments.
    IgnoresRelease1,
    IgnoresRowGuards,
    /// The lane `rows` counts as having the commands and gateway files of every height.
    IgnoresRules1,
    OmitsGuardKeys,
    OmitsStripes,
    OverstatesCheckedHeight,
}
