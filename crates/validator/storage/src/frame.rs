//! The container format of every file: a header that names the format and the ledger, followed by
//! checksummed frames. A file gets its name only after its header is durable.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use rustix::io::Errno;
use silverbrook_types::{GenesisRoot, encode};
use tempfile::TempPath;

use crate::disk::{Directory, mutate};
use crate::error::{IoContext, tolerate_loss};
use crate::{Result, StorageError};

pub(crate) const FILE_HEADER_BYTES: u64 = 58;
pub(crate) const FRAME_HEADER_BYTES: u64 = 12;
const MAGIC: [u8; 8] = *b"SILVERBK";
/// The version of new files. Version 2 adds encodings that release 1 would take for damage.
pub(crate) const FILE_VERSION: u16 = 6;
/// A large file is synced in steps, so that its writeback cannot hold up the voting log for long.
const MAX_UNSYNCED_BYTES: u64 = 4 << 20;
/// A longer read is compared with the file's length before its buffer is allocated.
const MAX_UNCHECKED_READ_BYTES: usize = 1 << 20;
/// How a device reports an unreadable sector, and a file system or dm-integrity a wrong checksum.
const MEDIA_ERRORS: [Errno; 3] = [Errno::IO, Errno::BADMSG, Errno::from_raw_os_error(EUCLEAN)];
/// Only Linux defines it.
const EUCLEAN: i32 = 117;
const READ_RETRY_DELAY: Duration = Duration::from_millis(10);
const SECTOR_BYTES: u64 = 4096;

/// Followed by its CRC-32. Later versions keep this layout, so that any release can name them.
#[derive(BorshSerialize, BorshDeserialize)]
struct FileHeader {
    magic: [u8; 8],
    version: u16,
    epoch: u32,
    genesis_root: GenesisRoot,
    /// Part of each frame's checksum, so that bytes chosen by a client cannot pass for a frame.
    salt: u64,
}

pub(crate) struct FrameReader {
    path: PathBuf,
    file: File,
    salt: u64,
    pub version: u16,
}

pub(crate) struct FrameWriter {
    directory: Directory,
    path: PathBuf,
    /// Removes the file if it is dropped before its first publication.
    temporary: Option<TempPath>,
    file: File,
    salt: u64,
    length: u64,
    synced_length: u64,
}

impl FrameReader {
    pub fn open(directory: &Directory, name: &str) -> Result<Self> {
        let path = directory.path.join(name);
        let file = File::open(&path).context("open", &path)?;
        let reader = Self { path, file, salt: 0, version: 0 };
        let bytes = reader.read_bytes(0, FILE_HEADER_BYTES as usize)?;
        let (header, checksum): (FileHeader, u32) = reader.decode(&bytes, 0)?;
        let FileHeader { magic, version, epoch, genesis_root, salt } = header;
        if magic != MAGIC || checksum != crc32fast::hash(&encode(&header)) {
            Err(reader.report_damage(0))
        } else if !(1..=FILE_VERSION).contains(&version) || epoch != 0 {
            Err(StorageError::UnknownVersion { path: reader.path, version, epoch })
        } else if genesis_root != directory.genesis_root {
            let expected = directory.genesis_root;
            Err(StorageError::OtherLedger { path: reader.path, actual: genesis_root, expected })
        } else {
            Ok(Self { salt, version, ..reader })
        }
    }

    pub fn get_length(&self) -> Result<u64> {
        Ok(self.file.metadata().context("inspect", &self.path)?.len())
    }

    /// Returns the payload of the frame at `offset`, and the offset of the next frame.
    pub fn read_frame(&self, offset: u64) -> Result<(Vec<u8>, u64)> {
        let (length, checksum) = self.read_frame_header(offset)?;
        let payload = self.read_bytes(offset + FRAME_HEADER_BYTES, length as usize)?;
        if crc32fast::hash(&payload) != checksum {
            return Err(self.report_damage(offset));
        }
        Ok((payload, offset + FRAME_HEADER_BYTES + u64::from(length)))
    }

    /// Returns the offset of the frame after that at `offset`, without reading a payload.
    pub fn skip_frame(&self, offset: u64) -> Result<u64> {
        Ok(offset + FRAME_HEADER_BYTES + u64::from(self.read_frame_header(offset)?.0))
    }

    /// Like [`Self::read_frame`] for a payload in Borsh.
    pub fn read_value<T: BorshDeserialize>(&self, offset: u64) -> Result<(T, u64)> {
        let (payload, next_offset) = self.read_frame(offset)?;
        Ok((self.decode(&payload, offset)?, next_offset))
    }

    /// The offset of the first frame header with a valid checksum after `offset`.
    pub fn find_frame_after(&self, offset: u64) -> Result<Option<u64>> {
        let bytes = self.read_bytes(offset, self.get_length()?.saturating_sub(offset) as usize)?;
        Ok(self.find_frame_in(&bytes, offset))
    }

    /// Like [`Self::find_frame_after`], but it skips unreadable sectors instead of failing.
    pub fn find_readable_frame_after(&self, offset: u64) -> Result<Option<u64>> {
        let (length, mut start, mut bytes) = (self.get_length()?, offset, Vec::new());
        while start < length {
            let end = (start + 1).next_multiple_of(SECTOR_BYTES).min(length);
            let sector = tolerate_loss(self.read_bytes(start, (end - start) as usize))?;
            bytes.extend(sector.unwrap_or_else(|| vec![0; (end - start) as usize]));
            start = end;
        }
        Ok(self.find_frame_in(&bytes, offset))
    }

    /// `bytes` start at `offset`.
    fn find_frame_in(&self, bytes: &[u8], offset: u64) -> Option<u64> {
        let mut candidates = bytes.windows(FRAME_HEADER_BYTES as usize).zip(offset..).skip(1);
        candidates.find_map(|(header, offset)| {
            let (length, _) = self.parse_frame_header(header, offset)?;
            (length > 0).then_some(offset)
        })
    }

    /// Whether the file ends before the frame at `offset` does.
    pub fn is_frame_truncated(&self, offset: u64) -> Result<bool> {
        let Some(available) = self.get_length()?.checked_sub(offset + FRAME_HEADER_BYTES) else {
            return Ok(true);
        };
        let header = self.read_bytes(offset, FRAME_HEADER_BYTES as usize)?;
        let parsed = self.parse_frame_header(&header, offset);
        Ok(parsed.is_some_and(|(length, _)| u64::from(length) > available))
    }

    /// Reads without a checksum. A media error that persists counts as damage.
    pub fn read_bytes(&self, offset: u64, length: usize) -> Result<Vec<u8>> {
        // `length` may come from a hostile archive, whose author can compute the checksums.
        if length > MAX_UNCHECKED_READ_BYTES && length as u64 > self.get_length()? {
            return Err(self.report_damage(offset));
        }
        let mut bytes = vec![0; length];
        let mut read = || read_exact_at(&self.file, &mut bytes, offset);
        let mut result = read();
        if result.as_ref().is_err_and(is_media_error) {
            std::thread::sleep(READ_RETRY_DELAY);
            result = read();
        }
        match result {
            Err(error) if is_media_error(&error) && self.is_device_readable() => {
                tracing::warn!(path = %self.path.display(), offset, %error, "a sector is unreadable");
                Err(self.report_damage(offset))
            }
            // An offset that is negative as an `off_t` is `InvalidInput`.
            Err(error)
                if matches!(
                    error.kind(),
                    io::ErrorKind::UnexpectedEof | io::ErrorKind::InvalidInput
                ) =>
            {
                Err(self.report_damage(offset))
            }
            result => result.map(|()| bytes).context("read", &self.path),
        }
    }

    /// Whether the header of this file, or of one near it, can be read. Otherwise the whole device
    /// fails, perhaps only for a while, and no file may be replaced as damaged.
    fn is_device_readable(&self) -> bool {
        let directories =
            self.path.ancestors().skip(1).take(2).filter_map(|path| path.read_dir().ok());
        let mut entries = directories.flatten().flatten();
        let get_device = |metadata: io::Result<fs::Metadata>| {
            metadata.ok().filter(fs::Metadata::is_file).map(|metadata| metadata.dev())
        };
        let device = get_device(self.file.metadata());
        entries.any(|entry| {
            device.is_some()
                && get_device(entry.metadata()) == device
                && evict_header(&entry.path())
                    .and_then(|()| has_magic(&entry.path()))
                    .unwrap_or(false)
        })
    }

    pub fn decode<T: BorshDeserialize>(&self, bytes: &[u8], offset: u64) -> Result<T> {
        borsh::from_slice(bytes).map_err(|_| self.report_damage(offset))
    }

    pub fn report_damage(&self, offset: u64) -> StorageError {
        StorageError::Damaged { path: self.path.clone(), offset }
    }

    fn read_frame_header(&self, offset: u64) -> Result<(u32, u32)> {
        let header = self.read_bytes(offset, FRAME_HEADER_BYTES as usize)?;
        self.parse_frame_header(&header, offset).ok_or_else(|| self.report_damage(offset))
    }

    /// Returns the payload's length and checksum.
    fn parse_frame_header(&self, header: &[u8], offset: u64) -> Option<(u32, u32)> {
        let (length, checksum, actual): (u32, u32, u32) = borsh::from_slice(header).ok()?;
        let expected = compute_header_checksum(self.salt, offset, length, checksum);
        (actual == expected).then_some((length, checksum))
    }
}

impl FrameWriter {
    /// Starts a file under a temporary name.
    pub fn create(directory: &Directory) -> Result<Self> {
        Self::create_with_version(directory, FILE_VERSION)
    }

    pub fn create_with_version(directory: &Directory, version: u16) -> Result<Self> {
        let (file, temporary) = directory.create_temporary()?.into_parts();
        let (genesis_root, salt) = (directory.genesis_root, rand::random());
        let header = FileHeader { magic: MAGIC, version, epoch: 0, genesis_root, salt };
        let mut writer = Self {
            directory: directory.clone(),
            path: temporary.to_path_buf(),
            temporary: Some(temporary),
            file,
            salt,
            length: 0,
            synced_length: 0,
        };
        writer.append_bytes(&encode(&(&header, crc32fast::hash(&encode(&header)))))?;
        Ok(writer)
    }

    /// Continues the file of `reader` at `length`, dropping all that follows.
    pub fn resume(directory: &Directory, reader: FrameReader, length: u64) -> Result<Self> {
        let FrameReader { path, salt, .. } = reader;
        let file = mutate("truncate", &path, || {
            let file = File::options().write(true).open(&path)?;
            file.set_len(length).map(|()| file)
        })?;
        let directory = directory.clone();
        Ok(Self { directory, path, temporary: None, file, salt, length, synced_length: length })
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn get_length(&self) -> u64 {
        self.length
    }

    /// Returns the frame's offset. The frame is durable after the next [`Self::sync`].
    pub fn append_frame(&mut self, payload: &[u8]) -> Result<u64> {
        let offset = self.length;
        self.append_bytes(&self.encode_frame(offset, payload)?)?;
        Ok(offset)
    }

    /// Appends without a checksum.
    pub fn append_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        if self.length - self.synced_length > MAX_UNSYNCED_BYTES {
            self.sync()?;
        }
        mutate("write", &self.path, || self.file.write_all_at(bytes, self.length))?;
        self.length += bytes.len() as u64;
        Ok(())
    }

    /// Replaces the first frame, whose payload has the length of `payload`.
    pub fn overwrite_first_frame(&mut self, payload: &[u8]) -> Result<()> {
        let frame = self.encode_frame(FILE_HEADER_BYTES, payload)?;
        mutate("write", &self.path, || self.file.write_all_at(&frame, FILE_HEADER_BYTES))
    }

    pub fn sync(&mut self) -> Result<()> {
        if let Err(error) = mutate("sync", &self.path, || self.file.sync_data()) {
            // After a failed fsync the kernel keeps the pages readable and marks them clean, so a
            // restart would take them for durable. The first error is the one to report.
            let _ = self.file.set_len(self.synced_length);
            return Err(error);
        }
        self.synced_length = self.length;
        Ok(())
    }

    /// Makes the file durable under `name`, atomically replacing any file of that name.
    pub fn publish(&mut self, name: &str) -> Result<()> {
        self.sync()?;
        let path = self.directory.path.join(name);
        mutate("rename", &self.path, || fs::rename(&self.path, &path))?;
        if let Some(mut temporary) = self.temporary.take() {
            temporary.disable_cleanup(true);
        }
        self.path = path;
        self.directory.sync()
    }

    fn encode_frame(&self, offset: u64, payload: &[u8]) -> Result<Vec<u8>> {
        let length = u32::try_from(payload.len()).map_err(io::Error::other);
        let (length, checksum) = (length.context("write", &self.path)?, crc32fast::hash(payload));
        let header_checksum = compute_header_checksum(self.salt, offset, length, checksum);
        Ok([&encode(&(length, checksum, header_checksum)), payload].concat())
    }
}

/// Atomically replaces the file `name` with one that holds `value`. Returns the open file.
pub(crate) fn write_value(
    directory: &Directory,
    name: &str,
    value: &impl BorshSerialize,
) -> Result<FrameWriter> {
    let mut writer = FrameWriter::create(directory)?;
    writer.append_frame(&encode(value))?;
    writer.publish(name)?;
    Ok(writer)
}

pub(crate) fn read_value<T: BorshDeserialize>(directory: &Directory, name: &str) -> Result<T> {
    Ok(FrameReader::open(directory, name)?.read_value(FILE_HEADER_BYTES)?.0)
}

/// Whether a file from [`write_value`] exists and passes its checksums.
pub(crate) fn is_value_intact(directory: &Directory, name: &str) -> Result<bool> {
    let frame =
        FrameReader::open(directory, name).and_then(|reader| reader.read_frame(FILE_HEADER_BYTES));
    Ok(tolerate_loss(frame)?.is_some())
}

/// Whether the file starts like one of this format.
pub(crate) fn has_magic(path: &Path) -> io::Result<bool> {
    let (file, mut prefix) = (File::open(path)?, [0; MAGIC.len()]);
    match read_exact_at(&file, &mut prefix, 0) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(false),
        result => result.map(|()| prefix == MAGIC),
    }
}

/// Makes the next read of the file's header reach the device, and not only the page cache.
fn evict_header(path: &Path) -> io::Result<()> {
    let file = File::open(path)?;
    // A smaller range would keep a large folio that holds the header.
    #[cfg(target_os = "linux")]
    rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
    drop(file);
    Ok(())
}

/// Tests make the reads of chosen sectors fail.
fn read_exact_at(file: &File, bytes: &mut [u8], offset: u64) -> io::Result<()> {
    #[cfg(test)]
    crate::tests::faults::intercept_read(file, offset..offset.saturating_add(bytes.len() as u64))?;
    file.read_exact_at(bytes, offset)
}

fn is_media_error(error: &io::Error) -> bool {
    Errno::from_io_error(error).is_some_and(|errno| MEDIA_ERRORS.contains(&errno))
}

pub(crate) fn compute_header_checksum(
    salt: u64,
    offset: u64,
    length: u32,
    payload_checksum: u32,
) -> u32 {
    let sizes = u64::from(length) | u64::from(payload_checksum) << 32;
    crc32fast::hash([salt, offset, sizes].map(u64::to_le_bytes).as_flattened())
}
