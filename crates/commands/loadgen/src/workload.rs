//! Seeded generation of a transfer schedule. Equal arguments give an equal schedule on any machine.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_distr::{Distribution, Zipf};
use silverbrook_cli_support::error::{InputContext, InputError, ensure_input};
use silverbrook_cli_support::table::transfers::{ScheduledTransfer, read_schedule};
use silverbrook_types::{Account, AccountId, Amount, MemberIndex};

use crate::rate_profile::{RateProfile, TrafficClass, parse_interval};

const MAX_AMOUNT: u64 = 100;
/// Each shift rotates the ranks by this share of the list. The golden ratio's multiples never recur.
const SHIFT_SHARE: f64 = std::f64::consts::GOLDEN_RATIO - 1.0;

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Load")]
pub struct Workload {
    /// A schedule with the columns offset_ms,from,to,amount, instead of generated load
    #[arg(long, value_name = "CSV", required_unless_present = "rate")]
    #[arg(conflicts_with_all = ["rate", "duration", "zipf", "member_zipf", "dominant_share", "rejection_share", "burst", "shift_interval", "seed"])]
    pub transfers: Option<PathBuf>,
    #[command(flatten)]
    rate_profile: RateProfile,
    /// Zipf exponent of account popularity; 0 is uniform
    #[arg(long, value_name = "EXPONENT", default_value_t = 0.99, value_parser = parse_non_negative)]
    pub zipf: f64,
    /// Draw the sending member first, with this Zipf exponent [default: the owner of the drawn account]
    #[arg(long, value_name = "EXPONENT", value_parser = parse_non_negative)]
    pub member_zipf: Option<f64>,
    /// Share of transfers that the first member sends, in addition to its ordinary share
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = parse_share)]
    pub dominant_share: f64,
    /// Share of transfers built to be rejected
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = parse_share)]
    pub rejection_share: f64,
    /// Make other accounts the popular ones at this interval
    #[arg(long, value_name = "SECONDS", value_parser = parse_interval)]
    pub shift_interval: Option<f64>,
    /// In bursts, debit and credit every account once, in random order, before any repeats
    #[arg(long, requires = "burst")]
    pub each_account_once: bool,
    /// Seed of the schedule
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

/// A generated schedule is drawn as it is read, so a long run does not have to hold it.
pub struct Schedule {
    pub transfer_count: usize,
    /// The offset of the last transfer.
    pub duration: Duration,
    pub transfers: Box<dyn Iterator<Item = ScheduledTransfer> + Send>,
}

/// Draws from a list whose earlier items are more popular.
struct RankedList<T> {
    items: Vec<T>,
    ranks: Zipf<f64>,
}

impl From<Vec<ScheduledTransfer>> for Schedule {
    fn from(transfers: Vec<ScheduledTransfer>) -> Self {
        let last_ms = transfers.last().map_or(0, |last| last.offset_ms);
        Self {
            transfer_count: transfers.len(),
            duration: Duration::from_millis(last_ms.into()),
            transfers: Box::new(transfers.into_iter()),
        }
    }
}

impl Schedule {
    pub fn collect_transfers(self) -> Vec<ScheduledTransfer> {
        let mut transfers = Vec::with_capacity(self.transfer_count);
        transfers.extend(self.transfers);
        transfers
    }
}

impl Workload {
    pub fn load_schedule(&self, genesis_accounts: &[Account]) -> Result<Schedule, InputError> {
        match &self.transfers {
            Some(path) => read_schedule(path).map(Schedule::from),
            None => self.clone().generate_schedule(genesis_accounts),
        }
    }

    /// The milliseconds of each burst, in order.
    pub fn list_bursts(&self) -> Vec<Range<u32>> {
        self.rate_profile.list_bursts()
    }

    fn generate_schedule(self, accounts: &[Account]) -> Result<Schedule, InputError> {
        self.rate_profile.check_count()?;
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(self.seed);
        // Popular accounts are scattered over the tree, so that they share few Merkle nodes.
        let mut ids: Vec<_> = (0..accounts.len() as u32).map(AccountId).collect();
        ids.shuffle(&mut rng);
        let mut ids_by_owner = BTreeMap::<MemberIndex, Vec<_>>::new();
        for &id in &ids {
            ids_by_owner.entry(accounts[id.0 as usize].owner).or_default().push(id);
        }
        let light_member =
            self.rate_profile.light_member_rate.and_then(|_| ids_by_owner.pop_last());
        let (light_owner, light_ids) = light_member.unzip();
        if let Some(owner) = light_owner {
            ids.retain(|id| accounts[id.0 as usize].owner != owner);
        }
        ensure_input!(
            ids.len() >= 2,
            "generated load needs at least 2 accounts, besides those of a light member"
        );
        let light_ids = light_ids.unwrap_or_default();
        let members = ids_by_owner.into_values().map(|ids| RankedList::new(ids, self.zipf));
        let members = members.collect::<Result<_, _>>()?;
        let members = RankedList::new(members, self.member_zipf.unwrap_or_default())?;
        let all_accounts = RankedList::new(ids, self.zipf)?;

        let offsets = self.rate_profile.clone().generate_offsets(rng.clone());
        // The transfers draw from `rng` after all offsets have.
        let last = self.rate_profile.clone().generate_offsets(&mut rng).enumerate().last();
        let (transfer_count, last_ms) =
            last.map_or((0, 0), |(index, (last_ms, _))| (index + 1, last_ms));
        let mut burst_index = 0;
        let generate_transfer = move |(offset_ms, class)| {
            let interval_ms = self.shift_interval.unwrap_or(f64::INFINITY) * 1e3;
            let rotation = ((f64::from(offset_ms) / interval_ms).floor() * SHIFT_SHARE).fract();
            let (from, mut to) = if class == TrafficClass::Burst && self.each_account_once {
                // The list is shuffled, and no batch spans half of it unless the ledger is small.
                let ids = &all_accounts.items;
                let get_id = |distance| ids[(burst_index + distance) % ids.len()];
                let pair = (get_id(0), get_id(ids.len() / 2));
                burst_index += 1;
                pair
            } else {
                let from = if class == TrafficClass::LightMember {
                    light_ids.choose(&mut rng).expect("an owner has an account")
                } else if rng.random_bool(self.dominant_share) {
                    members.items[0].draw_item(rotation, &mut rng)
                } else if self.member_zipf.is_some() {
                    members.draw_item(0.0, &mut rng).draw_item(rotation, &mut rng)
                } else {
                    all_accounts.draw_item(rotation, &mut rng)
                };
                (*from, *all_accounts.draw_item(rotation, &mut rng))
            };
            while to == from {
                to = *all_accounts.items.choose(&mut rng).expect("there are at least 2 accounts");
            }
            let amount = Amount(rng.random_range(1..=MAX_AMOUNT));
            let valid = ScheduledTransfer { offset_ms, from, to, amount };
            match rng.random_bool(self.rejection_share).then(|| rng.random_range(0..4)) {
                None => valid,
                Some(0) => ScheduledTransfer { amount: Amount(0), ..valid },
                Some(1) => ScheduledTransfer { to: from, ..valid },
                Some(2) => ScheduledTransfer { to: AccountId(u32::MAX), ..valid },
                Some(_) => ScheduledTransfer { amount: Amount(u64::MAX), ..valid },
            }
        };
        let transfers = Box::new(offsets.map(generate_transfer));
        Ok(Schedule { transfer_count, duration: Duration::from_millis(last_ms.into()), transfers })
    }
}

impl<T> RankedList<T> {
    fn new(items: Vec<T>, exponent: f64) -> Result<Self, InputError> {
        let ranks = Zipf::new(items.len() as f64, exponent).with_input_context("Zipf exponent")?;
        Ok(Self { items, ranks })
    }

    /// The most popular item is at the share `rotation` of the list.
    fn draw_item(&self, rotation: f64, rng: &mut Xoshiro256PlusPlus) -> &T {
        let length = self.items.len();
        let rank = (self.ranks.sample(rng) as usize).clamp(1, length) - 1;
        &self.items[(rank + (rotation * length as f64) as usize) % length]
    }
}

pub fn parse_non_negative(text: &str) -> Result<f64, String> {
    let value = text.parse().ok().filter(|value| (0.0..=1e12).contains(value));
    value.ok_or_else(|| "expected a number from 0 to 1e12".to_owned())
}

fn parse_share(text: &str) -> Result<f64, String> {
    let value = text.parse().ok().filter(|value| (0.0..=1.0).contains(value));
    value.ok_or_else(|| "expected a number from 0 to 1".to_owned())
}

#[cfg(test)]
pub mod tests {
    use clap::Parser;
    use itertools::Itertools;

    use super::*;

    #[derive(Parser)]
    struct Command {
        #[command(flatten)]
        workload: Workload,
    }

    pub fn generate_schedule(arguments: &str) -> Vec<ScheduledTransfer> {
        let accounts =
            (0..1000).map(|id| Account { owner: MemberIndex(id % 10), balance: Amount(1) });
        let command = Command::parse_from(["bench"].into_iter().chain(arguments.split(' ')));
        command.workload.generate_schedule(&accounts.collect_vec()).unwrap().collect_transfers()
    }

    #[test]
    fn schedule_depends_only_on_the_arguments() {
        let schedule = generate_schedule("--rate 333 --duration 3");
        assert_eq!(schedule.len(), 999);
        assert_eq!(schedule, generate_schedule("--rate 333 --duration 3"));
        assert_ne!(schedule, generate_schedule("--rate 333 --duration 3 --seed 1"));
    }

    #[test]
    fn burst_replaces_the_rate_in_its_interval() {
        let schedule = generate_schedule("--rate 100 --duration 3 --burst 1:1:5000");
        let counts = schedule.iter().counts_by(|transfer| transfer.offset_ms / 1000);
        assert_eq!([counts[&0], counts[&1], counts[&2]], [100, 5000, 100]);
    }

    #[test]
    fn burst_with_each_account_once_debits_and_credits_all_without_a_repeat() {
        let schedule =
            generate_schedule("--rate 500 --duration 3 --burst 1:1:1000 --each-account-once");
        let (burst, base): (Vec<&ScheduledTransfer>, Vec<_>) =
            schedule.iter().partition(|row| row.offset_ms / 1000 == 1);
        assert_eq!(burst.len(), 1000);
        assert!(burst.iter().map(|row| row.from).all_unique());
        assert!(burst.iter().map(|row| row.to).all_unique());
        assert!(base.iter().map(|row| row.from).unique().count() < 500);
    }

    #[test]
    fn light_member_keeps_its_rate_through_a_burst() {
        let schedule = generate_schedule(
            "--rate 0 --duration 3 --burst 1:1:5000 --each-account-once --light-member-rate 20",
        );
        let light_rows = schedule.iter().filter(|row| row.from.0 % 10 == 9);
        let counts = light_rows.counts_by(|row| row.offset_ms / 1000);
        assert_eq!((schedule.len(), [counts[&0], counts[&1], counts[&2]]), (5060, [20; 3]));
    }

    #[test]
    fn bursts_are_listed_for_each_period() {
        let arguments = "bench --rate 0 --duration 9 --burst 1:0.1:5000 --burst-period 4";
        let workload = Command::parse_from(arguments.split(' ')).workload;
        assert_eq!(workload.list_bursts(), [1000..1100, 5000..5100]);
    }

    #[test]
    fn default_keys_are_skewed_and_exponent_zero_is_uniform() {
        let count_busiest = |arguments| {
            generate_schedule(arguments)
                .iter()
                .counts_by(|row| row.from)
                .into_values()
                .max()
                .unwrap()
        };
        // The first of 1,000 ranks has probability 0.129 at exponent 0.99.
        assert!((1150..1450).contains(&count_busiest("--rate 10000 --duration 1")));
        assert!(count_busiest("--rate 10000 --duration 1 --zipf 0") < 40);
    }

    #[test]
    fn busiest_account_changes_only_with_a_shift() {
        let count_busiest = |options: &str| {
            let schedule = generate_schedule(&format!("--rate 5000 --duration 4{options}"));
            let find_busiest = |rows: &[ScheduledTransfer]| {
                rows.iter()
                    .counts_by(|row| row.from)
                    .into_iter()
                    .max_by_key(|&(_, count)| count)
                    .unwrap()
                    .0
            };
            schedule.chunks(5000).map(find_busiest).unique().count()
        };
        assert_eq!((count_busiest(""), count_busiest(" --shift-interval 1")), (1, 4));
    }

    #[test]
    fn dominant_member_and_rejections_get_their_shares() {
        let schedule = generate_schedule(
            "--rate 10000 --duration 1 --zipf 0 --dominant-share 0.5 --rejection-share 0.2",
        );
        let dominant_count = schedule.iter().filter(|row| row.from.0 % 10 == 0).count();
        assert!((5300..5700).contains(&dominant_count));
        let is_valid = |row: &&ScheduledTransfer| {
            row.from != row.to && row.to.0 < 1000 && (1..=MAX_AMOUNT).contains(&row.amount.0)
        };
        assert!((7800..8200).contains(&schedule.iter().filter(is_valid).count()));
    }
}
