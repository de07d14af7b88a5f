//! `profile.toml`: the ledger, key and validators of a member or a reader.

use std::collections::BTreeMap;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use silverbrook_types::limits::MAX_MEMBERS;
use silverbrook_types::{FormatVersion, GenesisRoot, ValidatorIndex};

use crate::error::{InputError, ensure_input};

pub const PROFILE_FILE: &str = "profile.toml";

/// Relative paths resolve against the file's directory.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Profile {
    #[serde(default)]
    pub format_version: FormatVersion,
    pub genesis_root: GenesisRoot,
    pub genesis_file: PathBuf,
    pub transfer_key_file: Option<PathBuf>,
    /// Signs access tokens, instead of the transfer key.
    pub reader_key_file: Option<PathBuf>,
    pub preferred_validator: Option<ValidatorIndex>,
    pub validator_urls: ValidatorUrls,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(untagged, expecting = "expected a list of URLs, or a table from validator index to URL")]
pub enum ValidatorUrls {
    /// In genesis order.
    All(Vec<String>),
    ByIndex(BTreeMap<String, String>),
}

impl ValidatorUrls {
    /// Returns one URL for each validator, which is empty if the profile has none. It may name
    /// validators that joined after the `validator_count` of genesis.
    pub fn into_list(self, validator_count: usize) -> Result<Vec<String>, InputError> {
        let urls = match self {
            Self::All(urls) => urls,
            Self::ByIndex(table) => {
                let mut urls = vec![String::new(); MAX_MEMBERS];
                for (key, url) in table {
                    let entry = key.parse().ok().and_then(|index: usize| urls.get_mut(index));
                    *entry.ok_or_else(|| {
                        InputError(format!(
                            "validator_urls has the key {key:?}, expected an index below \
                             {MAX_MEMBERS}"
                        ))
                    })? = url;
                }
                let count =
                    urls.iter().rposition(|url| !url.is_empty()).map_or(0, |index| index + 1);
                urls.truncate(count.max(validator_count));
                urls
            }
        };
        ensure_input!(
            urls.len() >= validator_count,
            "validator_urls has {} URLs, but genesis has {validator_count} validators; list all in \
             genesis order, or give some by index, as in validator_urls = {{ 0 = \"URL\" }}",
            urls.len()
        );
        ensure_input!(urls.iter().any(|url| !url.is_empty()), "validator_urls has no URL");
        Ok(urls)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_urls(text: &str) -> Result<Vec<String>, String> {
        let urls: ValidatorUrls = text.parse::<toml::Value>().unwrap().try_into().unwrap();
        urls.into_list(3).map_err(|error| error.0)
    }

    #[test]
    fn urls_are_a_complete_list_or_a_table_by_index() {
        assert_eq!(parse_urls("['a', 'b', 'c']").unwrap(), ["a", "b", "c"]);
        assert_eq!(parse_urls("{ 1 = 'b' }").unwrap(), ["", "b", ""]);
        assert_eq!(parse_urls("{ 3 = 'd' }").unwrap(), ["", "", "", "d"]);
        for (text, expected) in [
            ("['a']", "by index"),
            ("{ 1024 = 'd' }", "below 1024"),
            ("{ x = 'a' }", "\"x\""),
            ("{}", "no URL"),
        ] {
            assert!(parse_urls(text).unwrap_err().contains(expected), "{text}");
        }
    }
}
