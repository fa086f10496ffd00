#![allow(missing_docs)]
use std::collections::HashMap;
use std::sync::LazyLock;
static KNOBS: LazyLock<parking_lot::RwLock<HashMap<String, u64>>> = LazyLock::new(|| {
    std::thread::spawn(|| loop {
        std::thread::sleep(std::time::Duration::from_millis(500));
        *KNOBS.write() = read();
    });
    read().into()
});
fn read() -> HashMap<String, u64> {
    let text = std::fs::read_to_string(std::env::var("SNAPDEX_KNOBS").unwrap_or_default()).unwrap_or_default();
    text.split_whitespace().filter_map(|it| { let (k, v) = it.split_once('=')?; Some((k.into(), v.parse().ok()?)) }).collect()
}
pub fn knob(name: &str, default: u64) -> u64 { KNOBS.read().get(name).copied().unwrap_or(default) }
pub fn micros(name: &str, default: std::time::Duration) -> std::time::Duration { std::time::Duration::from_micros(knob(name, default.as_micros() as u64)) }
