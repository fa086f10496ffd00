//! Checks whether a cluster's memory, disk and version counts stop growing.
//!
//! Logs and merges make each figure a sawtooth, so each quarter of the run is represented by its peak. A
//! figure has levelled off if its peak in the last quarter is only a little above that in the second. A
//! figure that grew steadily from zero would double between them.

use serde_json::{Map, Value, json};

use crate::system::ResourceReading;

const MAX_GROWTH: f64 = 1.25;

type ResourceMetric = (&'static str, fn(&ResourceReading) -> f64);

const FIGURES: [ResourceMetric; 10] = [
    ("index_versions", |it| it.index.versions() as f64),
    ("pinned_versions", |it| it.index.pinned_versions as f64),
    ("side_records", |it| it.index.side_records as f64),
    ("index_disk_mib", |it| (it.index.disk_bytes >> 20) as f64),
    ("node_memory_mib", |it| it.node.memory_mib),
    ("node_heap_mib", |it| it.node.heap_mib),
    ("node_disk_mib", |it| it.node.disk_mib),
    ("store_versions", |it| it.store_versions as f64),
    ("store_memory_mib", |it| it.store.memory_mib),
    ("store_disk_mib", |it| it.store.disk_mib),
];

/// One reading, for people.
pub fn line(reading: &ResourceReading) -> String {
    FIGURES.map(|(name, figure)| format!("{name} {:.0}", figure(reading))).join(", ")
}

/// The verdict on readings that were taken at even intervals.
pub fn figures(readings: &[ResourceReading]) -> Value {
    let mut levels = Map::new();
    let mut growing = Vec::new();
    for (name, figure) in FIGURES {
        let peaks = peaks(&readings.iter().map(figure).collect::<Vec<_>>());
        let growth = peaks[3] / peaks[1].max(1.0);
        let peaks = peaks.map(|peak| peak.round() as u64);
        levels.insert(name.into(), json!({"peak_by_quarter": peaks, "growth": growth}));
        growing.extend((growth > MAX_GROWTH).then_some(name));
    }
    json!({"levels": levels, "levels_off": growing.is_empty(), "still_growing": growing})
}

fn peaks(series: &[f64]) -> [f64; 4] {
    [0, 1, 2, 3].map(|quarter| {
        let [from, to] = [quarter, quarter + 1].map(|quarters| series.len() * quarters / 4);
        series[from..to].iter().copied().fold(0.0, f64::max)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_saw_is_level_and_a_slope_is_not() {
        let of =
            |figure: fn(u32) -> u32| peaks(&Vec::from_iter((1..=40).map(figure).map(f64::from)));
        assert_eq!(of(|at| at % 7), [6.0; 4]);
        assert_eq!(of(|at| at), [10.0, 20.0, 30.0, 40.0]);
    }
}
