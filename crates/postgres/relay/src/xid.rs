//! PostgreSQL's transaction ids and snapshots, as plain data.

use serde::{Deserialize, Serialize};

/// A top-level transaction's id, with its epoch, so that ids compare as numbers.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Xid(pub u64);

/// The transactions that a PostgreSQL snapshot treats as ended.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PgSnapshot {
    /// Every transaction before this one has ended.
    pub xmin: Xid,
    /// No transaction from this one on has ended.
    pub xmax: Xid,
    /// The running transactions, sorted. Unlike PostgreSQL's `xip`, this includes the snapshot's
    /// own.
    pub running: Vec<Xid>,
}

impl Xid {
    /// The id that ends in these 32 bits, and is within 2³¹ of this one.
    pub fn nearest(self, low_bits: u32) -> Xid {
        let distance = low_bits.wrapping_sub(self.0 as u32) as i32;
        Xid(self.0.saturating_add_signed(distance.into()))
    }
}

impl PgSnapshot {
    /// Whether it sees what `xid` did, provided that `xid` committed.
    pub fn includes(&self, xid: Xid) -> bool {
        xid < self.xmax && self.running.binary_search(&xid).is_err()
    }

    /// Whether it includes all that `earlier` does.
    pub fn covers(&self, earlier: &PgSnapshot) -> bool {
        self.xmax >= earlier.xmax && self.running.iter().all(|&xid| !earlier.includes(xid))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_are_widened_across_a_wraparound() {
        let next = Xid((7 << 32) + 10);
        assert_eq!(next.nearest(5), Xid((7 << 32) + 5));
        assert_eq!(next.nearest(u32::MAX), Xid((7 << 32) - 1));
        assert_eq!(Xid((7 << 32) - 1).nearest(10), next);
    }
}
