//! Joins chunks into frames, in one memory budget for all peers.

use std::collections::BTreeMap;
use std::io;

use silverbrook_types::ValidatorIndex;
use silverbrook_types::limits::MAX_MESSAGE_BYTES;

use crate::Lane;
use crate::chunk::ChunkHeader;

/// Over this, the oldest partial frame is dropped. To make an honest frame the oldest, other peers
/// must deliver this many bytes while it is in transit: half a second of a 1 Gbit/s link.
const MAX_PARTIAL_BYTES: usize = 64 << 20;

#[derive(Default)]
pub(crate) struct Reassembly {
    frames: BTreeMap<(ValidatorIndex, Lane), PartialFrame>,
    byte_count: usize,
    next_sequence: u64,
}

struct PartialFrame {
    sequence: u64,
    bytes: Vec<u8>,
}

impl Reassembly {
    /// Returns the frame that `chunk` completes. Chunks of a dropped frame are ignored.
    pub fn push_chunk(
        &mut self,
        peer: ValidatorIndex,
        header: ChunkHeader,
        chunk: Vec<u8>,
    ) -> io::Result<Option<Vec<u8>>> {
        let key = (peer, header.lane);
        let frame = match self.remove_frame(key) {
            _ if header.is_first => {
                self.next_sequence += 1;
                PartialFrame { sequence: self.next_sequence, bytes: chunk }
            }
            Some(frame) if frame.bytes.len() + chunk.len() > MAX_MESSAGE_BYTES => {
                return Err(io::Error::other(format!("frame exceeds {MAX_MESSAGE_BYTES} bytes")));
            }
            Some(mut frame) => {
                frame.bytes.extend(chunk);
                frame
            }
            None => return Ok(None),
        };
        if header.is_last {
            return Ok(Some(frame.bytes));
        }
        self.byte_count += frame.bytes.len();
        self.frames.insert(key, frame);
        while self.byte_count > MAX_PARTIAL_BYTES
            && let Some((&oldest, _)) = self.frames.iter().min_by_key(|(_, frame)| frame.sequence)
        {
            self.remove_frame(oldest);
        }
        Ok(None)
    }

    pub fn remove_peer(&mut self, peer: ValidatorIndex) {
        for lane in Lane::ALL {
            self.remove_frame((peer, lane));
        }
    }

    fn remove_frame(&mut self, key: (ValidatorIndex, Lane)) -> Option<PartialFrame> {
        self.frames.remove(&key).inspect(|frame| self.byte_count -= frame.bytes.len())
    }
}

#[cfg(test)]
mod tests {
    use silverbrook_fuzz::{generate_inputs, run_with_heap_limit};

    use super::*;

    /// Returns the length of the completed frame.
    fn push_chunk(
        reassembly: &mut Reassembly,
        peer: u16,
        (is_first, is_last): (bool, bool),
        length: usize,
    ) -> io::Result<Option<usize>> {
        let header = ChunkHeader { lane: Lane::Bulk, is_first, is_last, length };
        let frame = reassembly.push_chunk(ValidatorIndex(peer), header, vec![0; length])?;
        Ok(frame.map(|frame| frame.len()))
    }

    #[test]
    fn unfinished_frames_of_133_peers_are_evicted_before_a_new_frame() {
        let mut reassembly = Reassembly::default();
        for peer in 0..=133 {
            push_chunk(&mut reassembly, peer, (true, false), MAX_MESSAGE_BYTES - 1).unwrap();
            assert!(reassembly.byte_count <= MAX_PARTIAL_BYTES);
        }
        assert_eq!(push_chunk(&mut reassembly, 0, (false, true), 1).unwrap(), None);
        let completed = push_chunk(&mut reassembly, 133, (false, true), 1).unwrap();
        assert_eq!(completed, Some(MAX_MESSAGE_BYTES));
    }

    /// Returns the frames that `stream` completes before its end or its first error.
    fn read_stream(reassembly: &mut Reassembly, mut stream: &[u8]) -> Vec<Vec<u8>> {
        let mut frames = Vec::new();
        while let Some((header, rest)) = stream.split_first_chunk()
            && let Some(header) = ChunkHeader::decode(*header)
            && let Some((chunk, rest)) = rest.split_at_checked(header.length)
            && let Ok(frame) = reassembly.push_chunk(ValidatorIndex(0), header, chunk.to_vec())
        {
            frames.extend(frame);
            stream = rest;
        }
        frames
    }

    #[test]
    fn fuzzed_chunk_stream_keeps_the_byte_count_exact() {
        let mut sample = Vec::new();
        for (is_first, is_last) in [(true, true), (true, false), (false, false), (false, true)] {
            for lane in Lane::ALL {
                sample.extend(ChunkHeader { lane, is_first, is_last, length: 2 }.encode());
                sample.extend([lane as u8; 2]);
            }
        }
        let mut reassembly = Reassembly::default();
        assert_eq!(read_stream(&mut reassembly, &sample).len(), 2 * Lane::ALL.len());
        for input in generate_inputs(&sample, 20_000) {
            let frames = run_with_heap_limit(&input, |input| read_stream(&mut reassembly, input));
            assert!(frames.concat().len() + reassembly.byte_count <= input.len(), "{input:?}");
            reassembly.remove_peer(ValidatorIndex(0));
            assert_eq!((reassembly.byte_count, reassembly.frames.len()), (0, 0), "{input:?}");
        }
    }

    #[test]
    fn frame_over_the_limit_is_an_error() {
        let mut reassembly = Reassembly::default();
        push_chunk(&mut reassembly, 0, (true, false), MAX_MESSAGE_BYTES).unwrap();
        assert!(push_chunk(&mut reassembly, 0, (false, true), 1).is_err());
        assert_eq!(reassembly.byte_count, 0);
    }

    #[test]
    fn new_frame_replaces_an_abandoned_one() {
        let mut reassembly = Reassembly::default();
        push_chunk(&mut reassembly, 0, (true, false), 100).unwrap();
        push_chunk(&mut reassembly, 0, (true, false), 7).unwrap();
        assert_eq!(push_chunk(&mut reassembly, 0, (false, true), 1).unwrap(), Some(8));
    }
}
