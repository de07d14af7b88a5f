//! `open-account`: a new account for the signing member.

use silverbrook_types::{Call, Operation};

use super::transfer::SubmissionArguments;
use crate::session::LedgerArguments;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    ledger: LedgerArguments,
    #[command(flatten)]
    submission: SubmissionArguments,
}

impl Arguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let session = self.ledger.open_session()?;
        let signer = session.wait_for_signer(self.submission.member, self.submission.timeout)?;
        let (client, timeout) =
            (session.get_member_client(signer.member())?, self.submission.timeout);
        if client.has_unopened_accounts(timeout).await?
            && self.submission.find_saved_record(&session, &signer).await?.is_none()
        {
            client.skip_retired_accounts(&signer, timeout).await?;
        }
        let call = Call { operations: vec![Operation::OpenAccount], ..Call::default() };
        self.submission.submit_call(&session, &signer, call).await
    }
}
