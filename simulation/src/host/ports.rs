//! Network ports of limited bandwidth.
//!
//! What a program writes waits in its socket, which takes only so much. The port sends a segment of each
//! such socket in turn, as TCP's connections roughly share a link. While it is busy, its own queue
//! delays everything a little more.

use std::collections::VecDeque;
use std::time::Duration;

use super::SimulatedOs;
use super::epoll::PollSource;
use super::ids::{MachineId, SocketId};
use super::network::TcpSegment;
use super::threads::TimerEvent;

const SEGMENT_BYTES: usize = 8 << 10;
const HEADER_BYTES: usize = 66;
const QUEUE_DELAY: Duration = Duration::from_millis(20);
/// Linux's usual limit on a socket's buffer.
const BUFFER_BYTES: usize = 4 << 20;
/// Linux checks `TCP_NOTSENT_LOWAT` only before it begins another packet, of up to this size.
const PACKET_BYTES: usize = 64 << 10;

/// What a socket has yet to get through its port.
#[derive(Default)]
pub struct UnsentSegments {
    segments: VecDeque<TcpSegment>,
    bytes: usize,
    /// Its `TCP_NOTSENT_LOWAT`.
    pub low_water_bytes: Option<usize>,
}

impl UnsentSegments {
    /// How much a write may add now.
    pub(super) fn room_bytes(&self) -> usize {
        match self.low_water_bytes {
            Some(low_water_bytes) if self.bytes >= low_water_bytes => 0,
            Some(low_water_bytes) => low_water_bytes + PACKET_BYTES - self.bytes,
            None => BUFFER_BYTES.saturating_sub(self.bytes),
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.segments.is_empty()
    }

    pub(super) fn clear(&mut self) {
        self.segments.clear();
        self.bytes = 0;
    }
}

impl SimulatedOs {
    /// Queues a segment for its machine's port.
    pub(super) fn queue_at_port(&mut self, machine: MachineId, from: SocketId, it: TcpSegment) {
        let unsent = &mut self.network.socket(from).unsent;
        unsent.bytes += it.size_bytes();
        match it {
            TcpSegment::Data(bytes) => {
                let parts = bytes.chunks(SEGMENT_BYTES);
                unsent.segments.extend(parts.map(|part| TcpSegment::Data(part.into())));
            }
            other => unsent.segments.push_back(other),
        }
        let is_idle = !self.network.busy_ports.contains_key(&machine);
        let turns = self.network.busy_ports.entry(machine).or_default();
        if !turns.contains(&from) {
            turns.push_back(from);
        }
        if is_idle {
            self.send_from_port(machine);
        }
    }

    /// Sends the next segment, and sets an alarm for when the port is free again.
    pub(super) fn send_from_port(&mut self, machine: MachineId) {
        let Some(mut turns) = self.network.busy_ports.remove(&machine) else { return };
        turns.retain(|&id| !self.network.socket(id).unsent.is_empty());
        let is_congested =
            turns.iter().any(|&id| self.network.socket(id).unsent.segments.len() > 2);
        let Some(from) = turns.pop_front() else { return };
        let unsent = &mut self.network.socket(from).unsent;
        let segment = unsent.segments.pop_front().expect("the others have lost their turns");
        let was_full = unsent.room_bytes() == 0;
        unsent.bytes -= segment.size_bytes();
        turns.push_back(from);
        self.network.busy_ports.insert(machine, turns);

        let bits = 8 * (HEADER_BYTES + segment.size_bytes()) as u64;
        let megabits = self.machine(machine).port_megabits;
        let on_wire = Duration::from_nanos(megabits.map_or(0, |megabits| 1000 * bits / megabits));
        self.threads.set_alarm(self.now + on_wire, TimerEvent::PortFree(machine));
        self.launch_segment(from, segment, on_wire + QUEUE_DELAY * u32::from(is_congested));
        if was_full {
            self.notify(PollSource::Socket(from));
        }
    }
}
