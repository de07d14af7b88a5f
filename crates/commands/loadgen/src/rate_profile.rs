//! The send times of a generated schedule: a base rate, and bursts.

use std::ops::Range;

use clap::ValueEnum;
use itertools::Itertools;
use rand::RngExt;
use rand_distr::Exp1;
use silverbrook_cli_support::error::{InputContext, InputError, ensure_input};

use crate::workload::parse_non_negative;

/// Bound on a generated schedule, which `replay` holds in memory with its results.
const MAX_TRANSFER_COUNT: f64 = 400e6;

#[derive(Clone, Debug, clap::Args)]
pub struct RateProfile {
    /// Transfers per second
    #[arg(long, requires = "duration", value_parser = parse_non_negative)]
    rate: Option<f64>,
    /// Length of the schedule
    #[arg(long, value_name = "SECONDS", requires = "rate", value_parser = parse_non_negative)]
    duration: Option<f64>,
    /// An interval, in seconds, with its own peak rate. SHAPE is square (the default), ramp, triangle or decay. May be repeated
    #[arg(long, value_name = "START:DURATION:RATE[:SHAPE]", requires = "rate", value_parser = parse_burst)]
    burst: Vec<Burst>,
    /// Repeat each burst at this interval
    #[arg(long, value_name = "SECONDS", requires = "burst", value_parser = parse_interval)]
    burst_period: Option<f64>,
    /// Send at random times, as independent senders do, instead of evenly spaced ones
    #[arg(long, requires = "rate")]
    poisson: bool,
    /// The last member takes no part in the other load, and sends this many transfers per second
    #[arg(long, value_name = "RATE", requires = "rate", value_parser = parse_non_negative)]
    pub light_member_rate: Option<f64>,
}

/// The part of the load that a transfer belongs to.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TrafficClass {
    Base,
    Burst,
    LightMember,
}

#[derive(Clone, Copy, Debug)]
struct Burst {
    start_s: f64,
    duration_s: f64,
    rate: f64,
    shape: BurstShape,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum BurstShape {
    Square,
    /// Rises linearly to the peak, and ends there.
    Ramp,
    /// Has its peak in the middle.
    Triangle,
    /// Starts at the peak, and falls linearly.
    Decay,
}

impl RateProfile {
    pub fn check_count(&self) -> Result<(), InputError> {
        let (rate, duration_s) = (self.rate.unwrap_or_default(), self.duration.unwrap_or_default());
        let burst_count: f64 = self.burst.iter().map(|burst| burst.rate * burst.duration_s).sum();
        let period_count = self.burst_period.map_or(1.0, |period_s| (duration_s / period_s).ceil());
        let steady_rate = rate + self.light_member_rate.unwrap_or_default();
        let transfer_count = steady_rate * duration_s + burst_count * period_count;
        ensure_input!(
            (1.0..=MAX_TRANSFER_COUNT).contains(&transfer_count),
            "--rate and --duration give {transfer_count} transfers, expected 1 to {MAX_TRANSFER_COUNT}"
        );
        let duration_ms = u32::try_from((duration_s * 1e3).ceil() as u64);
        duration_ms.map(drop).with_input_context("--duration exceeds 49 days")
    }

    /// The send time of each transfer, in milliseconds. Uses `rng` only with `--poisson`.
    pub fn generate_offsets(
        self,
        mut rng: impl RngExt,
    ) -> impl Iterator<Item = (u32, TrafficClass)> {
        let (rate, mut due_thousandths) = (self.rate.unwrap_or_default(), 0.0);
        let light_rate = self.light_member_rate.unwrap_or_default();
        let count_light = move |end_ms| (f64::from(end_ms) * light_rate / 1e3).ceil() as usize;
        (0..self.get_duration_ms()).flat_map(move |offset_ms| {
            let burst_rate = self.find_burst_rate(offset_ms);
            due_thousandths += burst_rate.unwrap_or(rate);
            let mut due_count = 0;
            while due_thousandths > 0.0 {
                due_count += 1;
                due_thousandths -= 1e3 * if self.poisson { rng.sample(Exp1) } else { 1.0 };
            }
            let class = burst_rate.map_or(TrafficClass::Base, |_| TrafficClass::Burst);
            let light_count = count_light(offset_ms + 1) - count_light(offset_ms);
            std::iter::repeat_n((offset_ms, class), due_count)
                .chain(std::iter::repeat_n((offset_ms, TrafficClass::LightMember), light_count))
        })
    }

    /// The milliseconds of each burst, in order. Bursts that touch or overlap count as one.
    pub fn list_bursts(&self) -> Vec<Range<u32>> {
        let offsets = (0..self.get_duration_ms()).filter(|&ms| self.find_burst_rate(ms).is_some());
        let ranges = offsets.map(|offset_ms| offset_ms..offset_ms + 1);
        let merge_ranges = |left: Range<u32>, right: Range<u32>| match left.end == right.start {
            true => Ok(left.start..right.end),
            false => Err((left, right)),
        };
        ranges.coalesce(merge_ranges).collect()
    }

    fn get_duration_ms(&self) -> u32 {
        (self.duration.unwrap_or_default() * 1e3).ceil() as u32
    }

    fn find_burst_rate(&self, offset_ms: u32) -> Option<f64> {
        let base_rate = self.rate.unwrap_or_default();
        let compute_rate =
            |burst: &Burst| burst.compute_rate(base_rate, offset_ms, self.burst_period);
        self.burst.iter().find_map(compute_rate)
    }
}

impl Burst {
    /// `None` outside the burst.
    fn compute_rate(&self, base_rate: f64, offset_ms: u32, period_s: Option<f64>) -> Option<f64> {
        let elapsed_ms = f64::from(offset_ms) - self.start_s * 1e3;
        let progress =
            elapsed_ms % (period_s.unwrap_or(f64::INFINITY) * 1e3) / (self.duration_s * 1e3);
        let weight = match self.shape {
            BurstShape::Square => 1.0,
            BurstShape::Ramp => progress,
            BurstShape::Triangle => 1.0 - (2.0 * progress - 1.0).abs(),
            BurstShape::Decay => 1.0 - progress,
        };
        (0.0..1.0).contains(&progress).then_some(base_rate + weight * (self.rate - base_rate))
    }
}

pub fn parse_interval(text: &str) -> Result<f64, String> {
    let seconds = parse_non_negative(text).ok().filter(|&seconds| seconds >= 0.001);
    seconds.ok_or_else(|| "expected a number of seconds from 0.001 to 1e12".to_owned())
}

fn parse_burst(text: &str) -> Result<Burst, String> {
    let mut fields = text.splitn(4, ':');
    let mut parse_number = || {
        parse_non_negative(
            fields.next().ok_or("expected START:DURATION:RATE[:SHAPE], such as 10:15:90000")?,
        )
    };
    let (start_s, duration_s, rate) = (parse_number()?, parse_number()?, parse_number()?);
    let name = fields.next().unwrap_or("square");
    let shape = BurstShape::from_str(name, false)
        .map_err(|_| format!("SHAPE is {name}, expected square, ramp, triangle or decay"))?;
    Ok(Burst { start_s, duration_s, rate, shape })
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use crate::workload::tests::generate_schedule;

    /// The transfers of each half second, rounded to tens.
    fn count_transfers(options: &str) -> Vec<usize> {
        let schedule = generate_schedule(&format!("--rate 1000 --duration 2 {options}"));
        let groups = schedule.iter().map(|row| row.offset_ms / 500).dedup_with_count();
        groups.map(|(count, _)| (count + 5) / 10 * 10).collect()
    }

    #[test]
    fn burst_follows_its_shape_and_period() {
        assert_eq!(count_transfers("--burst 0.5:1:5000:ramp"), [500, 1000, 2000, 500]);
        assert_eq!(count_transfers("--burst 0.5:1:5000:decay"), [500, 2000, 1000, 500]);
        assert_eq!(count_transfers("--burst 0:2:5000:triangle"), [1000, 2000, 2000, 1000]);
        assert_eq!(count_transfers("--burst 0.5:0.1:5000 --burst-period 1"), [500, 900, 500, 900]);
    }

    #[test]
    fn poisson_arrivals_keep_the_rate_but_leave_milliseconds_empty() {
        let schedule = generate_schedule("--rate 1000 --duration 10 --poisson");
        assert!((9600..10_400).contains(&schedule.len()));
        // A share of 1 - 1/e of the milliseconds has an arrival.
        assert!((6100..6550).contains(&schedule.iter().map(|row| row.offset_ms).dedup().count()));
    }
}
