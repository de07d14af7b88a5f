//! Continuous audit: checks that successive valid bundles belong to one history.
//!
//! A bundle alone shows that some valid history leads to its state. Validators with a quorum of keys
//! could sign a second one, so each new header must descend, by parent digests, from the last.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use silverbrook_types::{Digest, FinalityHeader, FormatVersion, GenesisRoot, Height};

use crate::AuditReport;

/// Everything that the follower has accepted. `--state` stores it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Follower {
    format_version: FormatVersion,
    pub genesis_root: GenesisRoot,
    /// The highest audited header, and the URL that served it.
    head: Option<(AuditedHeader, String)>,
    last_by_url: BTreeMap<String, AuditedHeader>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditedHeader {
    pub height: Height,
    pub digest: Digest,
}

/// Evidence against the ledger or a validator, as opposed to a failure to reach one.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum HistoryViolation {
    #[error("rollback: {url} served height {actual} after height {previous}")]
    Rollback { url: String, previous: Height, actual: Height },
    #[error(
        "fork: the headers {first} of {first_url} and {second} of {second_url} are both certified, or ancestors of a certified header, at height {height}"
    )]
    Fork { height: Height, first: Digest, first_url: String, second: Digest, second_url: String },
    #[error("{url} sent a false header for height {height}")]
    FalseHeader { url: String, height: Height },
}

/// `E` is the error of fetching headers.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum FollowError<E> {
    #[error(transparent)]
    Violation(#[from] HistoryViolation),
    #[error("{url} sent no header for height {height}")]
    MissingHeader { url: String, height: Height },
    #[error("cannot fetch headers: {0:#}")]
    Fetch(E),
}

impl From<&AuditReport> for AuditedHeader {
    fn from(report: &AuditReport) -> Self {
        Self { height: report.height, digest: report.header_digest }
    }
}

impl Follower {
    pub fn new(genesis_root: GenesisRoot) -> Self {
        Self {
            format_version: FormatVersion,
            genesis_root,
            head: None,
            last_by_url: BTreeMap::new(),
        }
    }

    pub fn is_known(&self, url: &str, header: AuditedHeader) -> bool {
        self.last_by_url.get(url) == Some(&header)
    }

    /// Accepts `header` from `url`, and returns whether there was an earlier one to link it to.
    /// `fetch_headers(url, from, count)` returns untrusted headers, and is called only for `url` and
    /// `callable_urls`. After an error, nothing changed.
    pub async fn accept_header<E>(
        &mut self,
        url: &str,
        header: AuditedHeader,
        callable_urls: &[String],
        fetch_headers: impl AsyncFn(&str, Height, u64) -> Result<Vec<FinalityHeader>, E>,
    ) -> Result<bool, FollowError<E>> {
        if let Some(previous) = self.last_by_url.get(url).filter(|last| header.height < last.height)
        {
            let (url, previous, actual) = (url.to_owned(), previous.height, header.height);
            return Err(HistoryViolation::Rollback { url, previous, actual }.into());
        }
        let served = (header, url.to_owned());
        let is_linked = self.head.is_some();
        let mut pair = [self.head.clone().unwrap_or(served.clone()), served];
        pair.sort_by_key(|(header, _)| header.height);
        let [(lower, lower_url), (higher, higher_url)] = pair;
        let source_url = if callable_urls.contains(&higher_url) { &higher_url } else { url };
        let ancestor = find_ancestor(higher, lower.height, source_url, fetch_headers).await?;
        if ancestor != lower.digest {
            return Err(HistoryViolation::Fork {
                height: lower.height,
                first: lower.digest,
                first_url: lower_url,
                second: ancestor,
                second_url: higher_url,
            }
            .into());
        }
        self.head = Some((higher, higher_url));
        self.last_by_url.insert(url.to_owned(), header);
        Ok(is_linked)
    }
}

/// Follows parent digests down from `descendant`, so each header is authenticated by the one above.
async fn find_ancestor<E>(
    mut descendant: AuditedHeader,
    height: Height,
    url: &str,
    fetch_page: impl AsyncFn(&str, Height, u64) -> Result<Vec<FinalityHeader>, E>,
) -> Result<Digest, FollowError<E>> {
    const PAGE_LENGTH: u64 = 1024;
    while descendant.height > height {
        let count = (descendant.height.0 - height.0).min(PAGE_LENGTH);
        let page = fetch_page(url, Height(descendant.height.0 - count + 1), count)
            .await
            .map_err(FollowError::Fetch)?;
        // A validator that is behind ends the page at its own height.
        let page = page.get(..count as usize).ok_or_else(|| FollowError::MissingHeader {
            url: url.to_owned(),
            height: descendant.height,
        })?;
        for header in page.iter().rev() {
            if header.compute_digest() != descendant.digest {
                let (url, height) = (url.to_owned(), descendant.height);
                return Err(HistoryViolation::FalseHeader { url, height }.into());
            }
            descendant =
                AuditedHeader { height: descendant.height.previous(), digest: header.parent };
        }
    }
    Ok(descendant.digest)
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use silverbrook_types::{BatchId, Round, StateRoot};

    use super::*;

    /// Headers 0 to 3,000, which differ from those of another `branch` from height 100 on.
    fn create_chain(branch: u64) -> Vec<FinalityHeader> {
        let mut parent = Digest::default();
        let create_header = |height| {
            let header = FinalityHeader {
                height: Height(height),
                parent,
                batch_id: BatchId([0; 32]),
                round: Round(height),
                batch_digest: Digest::default(),
                timestamp_ms: if height < 100 { 0 } else { branch },
                state_root: StateRoot::default(),
                receipt_root: Digest::default(),
                lanes: None,
                epoch: Default::default(),
                is_seal: false,
                grant_root: None,
                history_root: None,
            };
            parent = header.compute_digest();
            header
        };
        (0..=3000).map(create_header).collect()
    }

    /// Serves `(url, branch, height)` in turn. The URL `"faulty"` serves the headers of branch 0.
    async fn follow_bundles(
        bundles: &[(&str, usize, usize)],
    ) -> Result<(), FollowError<Infallible>> {
        let chains = [create_chain(0), create_chain(1)];
        let mut follower = Follower::new(GenesisRoot::default());
        for &(url, branch, height) in bundles {
            let header = AuditedHeader {
                height: Height(height as u64),
                digest: chains[branch][height].compute_digest(),
            };
            let fetch_headers = async |source: &str, from: Height, count| {
                let served = if source == url && url != "faulty" { branch } else { 0 };
                Ok(chains[served][from.0 as usize..][..count as usize].to_vec())
            };
            follower.accept_header(url, header, &["a".to_owned()], fetch_headers).await?;
        }
        Ok(())
    }

    #[tokio::test]
    async fn one_history_is_accepted_from_validators_at_different_heights() {
        follow_bundles(&[("a", 0, 0), ("a", 0, 2500), ("b", 0, 7), ("b", 0, 2500), ("a", 0, 3000)])
            .await
            .unwrap();
    }

    #[tokio::test]
    async fn fork_is_detected_at_equal_higher_and_lower_heights() {
        for (height, expected) in [(200, 200), (2500, 200), (150, 150)] {
            let error = follow_bundles(&[("a", 0, 200), ("b", 1, height)]).await.unwrap_err();
            assert!(
                matches!(error, FollowError::Violation(HistoryViolation::Fork { height, .. }) if height == Height(expected))
            );
        }
    }

    #[tokio::test]
    async fn headers_of_another_branch_do_not_link_a_fork() {
        let error = follow_bundles(&[("a", 0, 200), ("faulty", 1, 300)]).await.unwrap_err();
        assert!(error.to_string().contains("false header for height 300"));
    }

    #[tokio::test]
    async fn validator_that_is_behind_is_blamed_neither_for_a_short_page_nor_for_a_false_one() {
        let (chain, false_chain) = (create_chain(0), create_chain(1));
        let get_header = |height: u64| AuditedHeader {
            height: Height(height),
            digest: chain[height as usize].compute_digest(),
        };
        let fetch_headers = async |url: &str, from: Height, _| {
            let headers = if url == "behind" { &chain[..=150] } else { &false_chain[..=200] };
            Ok::<_, Infallible>(headers[from.0 as usize..].to_vec())
        };
        let mut follower = Follower::new(GenesisRoot::default());
        follower.accept_header("faulty", get_header(200), &[], fetch_headers).await.unwrap();
        for (callable_urls, expected) in [
            (vec![], "behind sent no header for height 200"),
            (vec!["faulty".to_owned()], "faulty sent a false header for height 200"),
        ] {
            let accept =
                follower.accept_header("behind", get_header(120), &callable_urls, fetch_headers);
            assert_eq!(accept.await.unwrap_err().to_string(), expected);
        }
    }

    #[tokio::test]
    async fn lower_height_from_the_same_validator_is_a_rollback() {
        let error = follow_bundles(&[("a", 0, 200), ("a", 0, 199)]).await.unwrap_err();
        assert!(matches!(error, FollowError::Violation(HistoryViolation::Rollback { .. })));
    }
}
