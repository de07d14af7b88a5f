//! A clerk who knows which invoices are paid, and follows the advice that a refusal prints.

use itertools::Itertools;
use silverbrook_runs::{Meaning, NEW_NAME, POSSIBLE_DUPLICATE};
use silverbrook_types::Call;

use crate::host::Host;
use crate::invoices::Counts;

/// Also allows for requests that expire.
const MAX_ATTEMPTS: usize = 8;

pub struct Clerk<'a> {
    pub host: &'a Host,
    /// Whether the invoice with this payer account is paid.
    pub is_paid: &'a dyn Fn(u32) -> bool,
    pub counts: &'a mut Counts,
}

impl Clerk<'_> {
    /// Returns once the last command has neither refused nor held a row.
    pub async fn pay_file(&mut self, name: &str, mut text: String) -> Result<(), String> {
        let (mut command, mut log) = (name.to_owned(), Vec::new());
        for _ in 0..MAX_ATTEMPTS {
            if text.lines().count() == 1 {
                return Ok(());
            }
            let (result, unpaid) =
                (self.host.submit_file(&command, &text).await, self.delete_paid_rows(&text));
            log.push(format!("{command}\n{text}{result:?}"));
            match result {
                Ok((_, held)) if held.contains(POSSIBLE_DUPLICATE) => {
                    assert!(held.contains("or else submit that file with --repeat"));
                    *self.counts.entry("advice for held rows").or_default() += 1;
                    (command, text) = (" --repeat".to_owned(), self.delete_paid_rows(&held));
                }
                Ok(_) if unpaid.lines().count() == 1 => return Ok(()),
                Ok(_) => {}
                Err(refusal) => {
                    let is_new = unpaid == text;
                    let true_meanings = [
                        is_new.then_some((Meaning::UnprunedRows, "advice for unpruned rows")),
                        is_new.then_some((Meaning::NewRows, "advice for new rows")),
                        is_new.then_some((Meaning::NewRun, "advice for a new run")),
                        Some((Meaning::PaidRows, "advice for paid rows")),
                        Some((Meaning::ChangedRun, "advice for a changed run")),
                        Some((Meaning::PrunedRemainder, "advice for a pruned remainder")),
                    ];
                    let (meaning, flags) = self.select_advice(&refusal, true_meanings)?;
                    let new_name = u64::from_le_bytes(self.host.ledger.draw_bytes()).to_string();
                    let flags = flags.replace(NEW_NAME, &new_name);
                    command =
                        flags.strip_prefix("--key=").map_or(format!(" {flags}"), String::from);
                    if meaning == Meaning::PrunedRemainder {
                        text = unpaid;
                    }
                }
            }
        }
        Err(format!("the advice does not end:\n{}", log.join("\n")))
    }

    /// Starts without a key, and gives `new_key` if the advice asks for one.
    pub async fn pay_call(&mut self, call: &Call, new_key: &str) -> Result<(), String> {
        let (payer, mut flags) = (call.operations[0].get_debit().unwrap().from.0, String::new());
        for _ in 0..MAX_ATTEMPTS {
            let key = flags.split(' ').find_map(|flag| flag.strip_prefix("--key="));
            let refusal = match self.host.send_transfer_with_flags(call, key, &flags).await {
                Ok(true) => return Ok(()),
                Ok(false) => continue,
                Err(refusal) => refusal,
            };
            let is_new = !(self.is_paid)(payer);
            let true_meanings = [
                is_new.then_some((Meaning::UnprunedCall, "advice for a command")),
                is_new.then_some((Meaning::NewCall, "advice for a command")),
                (!is_new).then_some((Meaning::PaidCall, "advice for a command")),
            ];
            match self.select_advice(&refusal, true_meanings) {
                Ok((Meaning::UnprunedCall, advice)) => flags = format!("{flags} {advice}"),
                Ok((_, advice)) => flags = advice.replace(NEW_NAME, new_key),
                Err(error) => return if is_new { Err(error) } else { Ok(()) },
            }
        }
        Err(format!("the advice does not end: {flags}"))
    }

    /// The first of `meanings` that `refusal` offers, with its flags. Counts the event beside it.
    fn select_advice<const N: usize>(
        &mut self,
        refusal: &str,
        meanings: [Option<(Meaning, &'static str)>; N],
    ) -> Result<(Meaning, String), String> {
        for (meaning, event) in meanings.into_iter().flatten() {
            let prefix = format!("{meaning}: ");
            if let Some(flags) = refusal.lines().find_map(|line| line.strip_prefix(&prefix)) {
                *self.counts.entry(event).or_default() += 1;
                return Ok((meaning, flags.to_owned()));
            }
        }
        Err(format!("no advice applies: {refusal}"))
    }

    fn delete_paid_rows(&self, text: &str) -> String {
        let is_paid = |line: &str| line.split(',').next().unwrap().parse().is_ok_and(self.is_paid);
        text.lines().filter(|line| !is_paid(line)).join("\n") + "\n"
    }
}
