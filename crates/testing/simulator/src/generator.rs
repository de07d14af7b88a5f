//! Draws a scenario from a seed. Every fault that it draws also ends.

use clap::ValueEnum;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use silverbrook_adversary::Kind;

use crate::{Direction, Fault, Noise, Scenario};

/// Scenarios with faults run on many seeds, which proofs of the real size would slow.
const SMALL_PROOF_BYTES: usize = 64;
const FAULTS_START_MS: u64 = 1000;
const FAULTS_END_MS: u64 = 25_000;
const OUTAGE_MS: u64 = 3_600_000;
/// Longer than the expiry of a request and than every backoff.
const SHORT_OUTAGE_MS: u64 = 90_000;
/// A short scenario is this many times shorter, and has the gaps between its faults shortened alike.
const SHORT_DIVISOR: u64 = 4;
/// One short scenario in this many sends proofs as shards, which takes 64 frames for each validator.
const SHARDED_SEED_INTERVAL: u32 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Profile {
    FaultFree,
    /// Crashes, pauses and power loss, on any number of machines.
    Crashes,
    /// Partitions, link resets, loss, duplication and reordering.
    Network,
    /// Wiped and rolled-back disks, on at most a third of the machines.
    Disks,
    /// Lost history and safety records, on at most a third of the machines, with crashes and
    /// network faults.
    Damage,
    /// Clock steps of up to hours, on less than a third of the machines.
    Clocks,
    /// Crashes, network faults, wiped and rolled-back disks and clock steps at once.
    Combined,
    /// No quorum for an hour.
    Outage,
    /// A third of the validators run twice, under changing partitions.
    Twins,
    /// A third of the validators follow random strategies, and all may suffer crashes and
    /// network faults.
    Byzantine,
}

struct Generator {
    rng: StdRng,
    scenario: Scenario,
    /// The machines that may lose their disk or their clock.
    unreliable: Vec<usize>,
    /// Divides the length of the scenario and the gaps between its episodes, but not their durations.
    time_divisor: u64,
}

impl Profile {
    pub fn generate_scenario(self, seed: u64, validator_count: u16) -> Scenario {
        self.vary_scenario(Scenario::new(seed, validator_count))
    }

    /// Adds this profile's faults to `scenario`, and varies its load and settings.
    pub fn vary_scenario(self, scenario: Scenario) -> Scenario {
        let scenario = self.add_faults(Generator::new(scenario, 1));
        if self == Self::FaultFree { scenario } else { scenario.with_sharded_proofs() }
    }

    /// A quarter of the length of [`Self::generate_scenario`], with denser faults. It also varies
    /// the clients' retries, and whether the leader proposes ahead of its rounds.
    pub fn generate_short_scenario(self, seed: u64, validator_count: u16) -> Scenario {
        let mut generator = Generator::new(Scenario::new(seed, validator_count), SHORT_DIVISOR);
        let Generator { rng, scenario, .. } = &mut generator;
        scenario.workload.retries_accepted_requests = rng.random();
        scenario.config.batch_interval_ms =
            draw_item(rng, &[10, scenario.config.batch_interval_ms]);
        let is_sharded = rng.random_ratio(1, SHARDED_SEED_INTERVAL);
        let scenario = self.add_faults(generator);
        if is_sharded { scenario.with_sharded_proofs() } else { scenario }
    }

    fn add_faults(self, mut generator: Generator) -> Scenario {
        if self != Self::FaultFree {
            generator.vary_settings();
        }
        match self {
            Self::FaultFree => {}
            Self::Crashes => generator.add_episodes(1500, Generator::add_crash),
            Self::Network => generator.add_network_faults(1000),
            Self::Disks => {
                generator.add_episodes(3000, Generator::add_disk_loss);
                generator.add_episodes(8000, Generator::add_crash);
            }
            Self::Damage => {
                generator.add_episodes(3000, Generator::add_disk_damage);
                generator.add_episodes(8000, Generator::add_crash);
                generator.add_network_faults(5000);
            }
            Self::Clocks => generator.add_episodes(3000, Generator::add_clock_step),
            Self::Combined => {
                generator.add_episodes(5000, Generator::add_crash);
                generator.add_network_faults(5000);
                generator.add_episodes(8000, Generator::add_disk_loss);
                generator.add_episodes(8000, Generator::add_clock_step);
            }
            Self::Outage => generator.add_outage(),
            Self::Twins => generator.add_twins(),
            Self::Byzantine => {
                generator.add_adversaries();
                generator.add_episodes(15_000, Generator::add_crash);
                generator.add_network_faults(5000);
            }
        }
        generator.scenario
    }
}

impl Generator {
    fn new(scenario: Scenario, time_divisor: u64) -> Self {
        let rng = StdRng::seed_from_u64(!scenario.seed);
        let mut generator = Self { rng, scenario, unreliable: Vec::new(), time_divisor };
        generator.unreliable = generator.draw_machines(generator.scenario.get_max_faulty().into());
        generator
    }

    fn vary_settings(&mut self) {
        let (rng, scenario) = (&mut self.rng, &mut self.scenario);
        scenario.workload.end_ms = (FAULTS_END_MS + rng.random_range(0..8000)) / self.time_divisor;
        scenario.workload.requests_per_second = draw_item(rng, &[1, 5, 40]);
        scenario.prover.base_ms = draw_item(rng, &[20, 100, 300]);
        scenario.prover.proof_bytes = SMALL_PROOF_BYTES;
        scenario.prover.cold_start_ms = draw_item(rng, &[0, 0, 1000]);
        scenario.proof_retention = draw_item(rng, &[16, 256]);
        scenario.config.term_duration_ms = draw_item(rng, &[3000, 600_000, 600_000]);
    }

    /// Adds episodes one after another, with gaps of up to `max_gap_ms`. `add_episode` takes the
    /// start time and returns the end time.
    fn add_episodes(&mut self, max_gap_ms: u64, add_episode: fn(&mut Self, u64) -> u64) {
        let max_gap_ms = max_gap_ms / self.time_divisor;
        let mut time_ms = FAULTS_START_MS + self.rng.random_range(0..max_gap_ms);
        while time_ms < FAULTS_END_MS / self.time_divisor {
            time_ms = add_episode(self, time_ms) + self.rng.random_range(1..max_gap_ms);
        }
    }

    fn add_network_faults(&mut self, max_gap_ms: u64) {
        self.add_episodes(3 * max_gap_ms, Self::add_partition);
        self.add_episodes(10 * max_gap_ms, Self::add_noise);
        self.add_episodes(max_gap_ms, |generator, time_ms| {
            let machine_count = generator.scenario.count_machines();
            let [machine, peer] = [(); 2].map(|()| generator.rng.random_range(0..machine_count));
            generator.add_fault(time_ms, Fault::ResetLink(machine, peer))
        });
    }

    fn add_crash(&mut self, start_ms: u64) -> u64 {
        let (count, mut end_ms) = (self.draw_victim_count(), start_ms);
        let (kind, spread_ms) =
            (self.rng.random_range(0..3), draw_item(&mut self.rng, &[0, 50, 500]));
        for machine in self.draw_machines(count) {
            let time_ms = start_ms + self.rng.random_range(0..=spread_ms);
            let duration_ms = self.draw_duration();
            let faults = [
                Fault::Crash(machine),
                Fault::PowerLoss(machine),
                Fault::Pause { machine, duration_ms },
            ];
            self.add_fault(time_ms, faults[kind].clone());
            end_ms = end_ms.max(self.add_fault(time_ms + duration_ms, Fault::Restart(machine)));
        }
        end_ms
    }

    fn add_partition(&mut self, start_ms: u64) -> u64 {
        let count = self.rng.random_range(1..=self.scenario.count_machines().div_ceil(2));
        let directions = [Direction::Both, Direction::FromIsolated, Direction::ToIsolated];
        let fault = Fault::Partition {
            isolated: self.draw_machines(count),
            direction: draw_item(&mut self.rng, &directions),
            closes_links: self.rng.random(),
        };
        let end_ms = self.add_fault(start_ms, fault) + self.draw_duration();
        self.add_fault(end_ms, Fault::Heal)
    }

    fn add_noise(&mut self, start_ms: u64) -> u64 {
        let noise = Noise {
            loss_percent: draw_item(&mut self.rng, &[0, 1, 10, 40]),
            duplicate_percent: draw_item(&mut self.rng, &[0, 20]),
            jitter_ms: draw_item(&mut self.rng, &[10, 50, 300, 1500]),
        };
        let end_ms = self.add_fault(start_ms, Fault::SetNoise(noise)) + self.draw_duration();
        self.add_fault(end_ms, Fault::SetNoise(Noise::default()))
    }

    fn add_disk_loss(&mut self, start_ms: u64) -> u64 {
        let Some(&machine) = self.unreliable.choose(&mut self.rng) else { return FAULTS_END_MS };
        let loss_ms = self.add_fault(start_ms, Fault::BackUpDisk(machine)) + self.draw_duration();
        self.add_fault(loss_ms, Fault::Crash(machine));
        let loss =
            draw_item(&mut self.rng, &[Fault::WipeDisk(machine), Fault::RollBackDisk(machine)]);
        let end_ms = self.add_fault(loss_ms, loss) + self.draw_duration() / 4;
        self.add_fault(end_ms, Fault::Restart(machine))
    }

    fn add_disk_damage(&mut self, start_ms: u64) -> u64 {
        let Some(&machine) = self.unreliable.choose(&mut self.rng) else { return FAULTS_END_MS };
        let lost_height_count = draw_item(&mut self.rng, &[0, 1, 3, 20]);
        let damage = Fault::DamageDisk {
            machine,
            lost_height_count,
            loses_safety_record: self.rng.random(),
        };
        self.add_fault(start_ms, Fault::Crash(machine));
        let end_ms = self.add_fault(start_ms, damage) + self.draw_duration() / 4;
        self.add_fault(end_ms, Fault::Restart(machine))
    }

    fn add_clock_step(&mut self, start_ms: u64) -> u64 {
        let Some(&machine) = self.unreliable.choose(&mut self.rng) else { return FAULTS_END_MS };
        let bound_ms = draw_item(&mut self.rng, &[900, 5000, 200_000, 10_000_000]);
        let offset_ms = self.rng.random_range(-bound_ms..=bound_ms);
        let end_ms = self.add_fault(start_ms, Fault::SkewClock { machine, offset_ms })
            + 2 * self.draw_duration();
        self.add_fault(end_ms, Fault::SkewClock { machine, offset_ms: 0 })
    }

    fn add_outage(&mut self) {
        let start_ms = self.rng.random_range(2000..4000);
        let end_ms = start_ms + if self.time_divisor == 1 { OUTAGE_MS } else { SHORT_OUTAGE_MS };
        self.scenario.workload.idle_ms = start_ms + 3000..end_ms - 3000;
        self.scenario.workload.end_ms = end_ms + 8000 / self.time_divisor;
        let isolated = self.draw_machines(self.scenario.count_machines() / 2);
        if self.rng.random() {
            let closes_links = self.rng.random();
            self.add_fault(
                start_ms,
                Fault::Partition { isolated, direction: Direction::Both, closes_links },
            );
            self.add_fault(end_ms, Fault::Heal);
            return;
        }
        for machine in isolated {
            self.add_fault(start_ms, Fault::PowerLoss(machine));
            self.add_fault(end_ms, Fault::Restart(machine));
        }
    }

    /// Each partition separates every twin from its sibling, so both sides hear from every key.
    fn add_twins(&mut self) {
        self.scenario.twin_count = self.scenario.twin_count.max(self.scenario.get_max_faulty());
        self.scenario.config.term_duration_ms = 1500;
        self.add_episodes(200, |generator, start_ms| {
            let Scenario { validator_count, twin_count, .. } = generator.scenario;
            let first_twin = validator_count - twin_count;
            let isolated = (0..validator_count).filter_map(|index| {
                let is_chosen: bool = generator.rng.random();
                let sibling = (index >= first_twin).then(|| index + twin_count);
                if is_chosen { Some(index) } else { sibling }.map(usize::from)
            });
            let isolated = isolated.collect();
            let fault =
                Fault::Partition { isolated, direction: Direction::Both, closes_links: false };
            let end_ms = generator.add_fault(start_ms, fault) + generator.draw_duration() / 2;
            generator.add_fault(end_ms, Fault::Heal)
        });
    }

    fn add_adversaries(&mut self) {
        self.scenario = self.scenario.clone().with_adversaries(Kind::Mixed, 0);
        let shared_kind = draw_item(&mut self.rng, Kind::value_variants());
        for adversary in &mut self.scenario.adversaries {
            let own_kind = draw_item(&mut self.rng, Kind::value_variants());
            adversary.kind = draw_item(&mut self.rng, &[shared_kind, own_kind]);
            adversary.onset_ms = self.rng.random_range(0..8000 / self.time_divisor);
        }
    }

    fn add_fault(&mut self, time_ms: u64, fault: Fault) -> u64 {
        self.scenario.faults.push((time_ms, fault));
        time_ms
    }

    /// One machine, a tolerated third, any number, or all.
    fn draw_victim_count(&mut self) -> usize {
        let machine_count = self.scenario.count_machines();
        let any_count = self.rng.random_range(1..=machine_count);
        draw_item(&mut self.rng, &[1, 1, self.unreliable.len(), any_count, machine_count])
    }

    fn draw_machines(&mut self, count: usize) -> Vec<usize> {
        let mut machines: Vec<_> = (0..self.scenario.count_machines()).collect();
        machines.shuffle(&mut self.rng);
        machines.truncate(count);
        machines
    }

    fn draw_duration(&mut self) -> u64 {
        let bound_ms = draw_item(&mut self.rng, &[100, 1500, 4000, 9000]);
        self.rng.random_range(1..=bound_ms)
    }
}

fn draw_item<T: Clone>(rng: &mut StdRng, items: &[T]) -> T {
    items[rng.random_range(0..items.len())].clone()
}
