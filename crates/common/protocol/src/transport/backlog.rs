//! The frames of one connection that must not hold the others up: the large ones, and those that
//! have to follow them.
//!
//! They leave as one stream of bytes, a piece at a time, and the outbox sends its other frames between
//! the pieces. [`Flow`]s take turns in that stream, each with whole frames, so that a receiver has
//! only one frame to put together at a time.

use std::collections::VecDeque;

use super::frame;

/// A piece takes 26 ms at 10 Mbit/s. A frame that is larger than one is *large*.
pub const PIECE_BYTES: usize = 32 << 10;
/// A flow's turn ends with the frame that brings it to this size.
const TURN_BYTES: usize = 256 << 10;

/// A sequence of frames that keep their order, such as the batches of one shard. Flows get equal
/// shares of a connection that cannot keep up. Two with the same number are one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Flow(pub u64);

impl Flow {
    /// The large requests and replies that name no flow.
    pub(super) const OTHER: Flow = Flow(u64::MAX);
}

#[derive(Default)]
pub struct Backlog {
    /// It is the first one's turn. Each has a frame.
    flows: VecDeque<(Flow, VecDeque<Vec<u8>>)>,
    /// How much has been taken of the first flow's first frame, and of its earlier ones in this turn.
    frame_bytes: usize,
    turn_bytes: usize,
    bytes: usize,
    taken_bytes: u64,
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.flows.is_empty()
    }

    pub fn has(&self, flow: Flow) -> bool {
        self.position(flow).is_some()
    }

    fn position(&self, flow: Flow) -> Option<usize> {
        self.flows.iter().position(|(other, _)| *other == flow)
    }

    /// The size of the frames that it holds.
    pub fn size_bytes(&self) -> usize {
        self.bytes
    }

    /// The size of all the pieces so far.
    pub fn taken_bytes(&self) -> u64 {
        self.taken_bytes
    }

    pub fn push(&mut self, flow: Flow, frame: Vec<u8>) {
        self.bytes += frame.len();
        match self.position(flow) {
            Some(at) => self.flows[at].1.push_back(frame),
            None => self.flows.push_back((flow, [frame].into())),
        }
    }

    /// Removes the request of `call`, unless a part of it has been taken.
    pub fn withdraw(&mut self, flow: Flow, call: u64) {
        let Some(at) = self.position(flow) else { return };
        let frames = &mut self.flows[at].1;
        let found = frames.iter().position(|frame| frame::is_request_of(frame, call));
        let unsent = found.filter(|&found| at > 0 || found > 0 || self.frame_bytes == 0);
        if let Some(frame) = unsent.and_then(|found| frames.remove(found)) {
            self.bytes -= frame.len();
            self.flows.retain(|(_, frames)| !frames.is_empty());
        }
    }

    /// Moves up to [`PIECE_BYTES`] to the end of `out`.
    pub fn take_piece(&mut self, out: &mut Vec<u8>) {
        let mut room = PIECE_BYTES;
        while let Some((_, frames)) = self.flows.front_mut().filter(|_| room > 0) {
            let rest = &frames[0][self.frame_bytes..];
            let part = &rest[..rest.len().min(room)];
            out.extend_from_slice(part);
            room -= part.len();
            self.taken_bytes += part.len() as u64;
            self.frame_bytes += part.len();
            if frames.pop_front_if(|frame| frame.len() == self.frame_bytes).is_some() {
                self.bytes -= self.frame_bytes;
                self.turn_bytes += std::mem::take(&mut self.frame_bytes);
                if frames.is_empty() || self.turn_bytes >= TURN_BYTES {
                    self.end_turn();
                }
            }
        }
    }

    fn end_turn(&mut self) {
        self.turn_bytes = 0;
        let unfinished = self.flows.pop_front().filter(|(_, frames)| !frames.is_empty());
        self.flows.extend(unfinished);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::transport::frame::FrameKind;

    fn request(call: u64, bytes: usize) -> Vec<u8> {
        frame::encode(FrameKind::Request, 0, call, &vec![call as u8; bytes]).unwrap()
    }

    fn take_all(backlog: &mut Backlog, mut taken: Vec<u8>) -> Vec<u8> {
        while !backlog.is_empty() {
            backlog.take_piece(&mut taken);
        }
        assert_eq!(backlog.size_bytes(), 0);
        taken
    }

    #[test]
    fn flows_take_turns_and_each_keeps_its_order() {
        let frames = [TURN_BYTES, 10, 10, TURN_BYTES, 10, TURN_BYTES, 10];
        let frames =
            Vec::from_iter(frames.into_iter().zip(0..).map(|(it, call)| request(call, it)));
        let mut backlog = Backlog::default();
        for (at, frame) in frames.iter().enumerate() {
            backlog.push(Flow(u64::from(at >= 5)), frame.clone());
        }
        let expected = [0, 5, 1, 2, 3, 6, 4].map(|at| frames[at].clone()).concat();
        assert!(take_all(&mut backlog, Vec::new()) == expected);
    }

    #[test]
    fn only_a_request_that_has_not_begun_is_withdrawn() {
        let mut backlog = Backlog::default();
        for (flow, call) in [(1, 1), (1, 2), (1, 3), (2, 4)] {
            backlog.push(Flow(flow), request(call, 2 * PIECE_BYTES));
        }
        let mut taken = Vec::new();
        backlog.take_piece(&mut taken);
        for (flow, call) in [(1, 1), (1, 2), (2, 4)] {
            backlog.withdraw(Flow(flow), call);
        }
        let expected = [1, 3].map(|call| request(call, 2 * PIECE_BYTES)).concat();
        assert!(take_all(&mut backlog, taken) == expected);
    }
}
