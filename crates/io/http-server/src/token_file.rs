//! A file with one bearer token, which is replaced while the server runs.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use parking_lot::RwLock;
use silverbrook_key_file::KeyKind;

pub struct TokenLoader<T> {
    /// `None` for a pipe, or an inherited descriptor of a file without a name. Neither can be replaced.
    path: Option<PathBuf>,
    convert: fn(&str) -> T,
    /// The token and its converted form. `None` while the file is invalid.
    current: RwLock<Option<(String, T)>>,
}

impl<T: Clone> TokenLoader<T> {
    /// `convert` derives the value with which the server compares a caller's token.
    pub fn new(path: PathBuf, convert: fn(&str) -> T) -> io::Result<Self> {
        let token = read_token(&path)?;
        let current = RwLock::new(Some((token.clone(), convert(&token))));
        let is_descriptor =
            ["/dev/fd", "/dev/stdin", "/proc"].iter().any(|it| path.starts_with(it));
        let is_replaceable = match check_not_deleted(&path) {
            Ok(()) => path.is_file(),
            Err(_) if is_descriptor => false,
            Err(error) => return Err(error),
        };
        Ok(Self { path: is_replaceable.then_some(path), convert, current })
    }

    /// `None` while the file is missing or invalid, since the edit may have been a revocation.
    pub fn get_token(&self) -> Option<T> {
        self.current.read().as_ref().map(|(_, token)| token.clone())
    }

    pub fn reload_file(&self) {
        let Some(path) = &self.path else { return };
        let result = check_not_deleted(path).and_then(|()| read_token(path));
        if result.as_ref().ok() == self.current.read().as_ref().map(|(text, _)| text) {
            return;
        }
        match &result {
            Ok(_) => tracing::info!("reloaded the token file"),
            Err(error) => tracing::error!("{error}; its token is refused until it is corrected"),
        }
        *self.current.write() = result.ok().map(|text| (text.clone(), (self.convert)(&text)));
    }
}

/// Fails if `path` is a mount of a single file that was replaced, and so shows that file's old contents.
pub fn check_not_deleted(path: &Path) -> io::Result<()> {
    let is_deleted = || path.metadata().is_ok_and(|it| it.is_file() && it.nlink() == 0);
    // One check can meet a file between its look-up and its replacement.
    if (0..3).all(|_| is_deleted()) {
        return Err(io::Error::other(format!(
            "{} is mounted by itself and was replaced outside, so its new contents are not visible \
             here; mount its directory instead, and restart",
            path.display()
        )));
    }
    Ok(())
}

fn read_token(path: &Path) -> io::Result<String> {
    KeyKind::GatewayToken.read_file(path).map(hex::encode).map_err(io::Error::other)
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::fd::AsRawFd;

    use super::*;

    #[test]
    fn descriptor_of_a_deleted_file_keeps_its_token() {
        let (mut file, token) =
            (tempfile::NamedTempFile::new().unwrap().into_file(), "ab".repeat(32));
        file.write_all(token.as_bytes()).unwrap();
        let path = format!("/dev/fd/{}", file.as_raw_fd());
        let loader = TokenLoader::new(path.into(), str::to_owned).unwrap();
        loader.reload_file();
        assert_eq!(loader.get_token(), Some(token));
    }
}
