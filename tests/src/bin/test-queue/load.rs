//! How crowded the machine is. The kernel's load average lags by a minute, so this keeps its own.

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result};

/// How often [`Load::sample`] is to be called.
pub const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);

/// The weight of the latest sample, which makes an average over about half a second.
const SAMPLE_WEIGHT: f64 = 0.04;

/// The number of threads that are running or waiting for a core, on the whole machine.
#[derive(Default)]
pub struct Load {
    average: f64,
}

impl Load {
    /// Counts the threads again, and returns the average.
    pub fn sample(&mut self) -> Result<f64> {
        let text = fs::read_to_string("/proc/loadavg")?;
        let runnable = text.split([' ', '/']).nth(3).context("/proc/loadavg is too short")?;
        self.average += SAMPLE_WEIGHT * (runnable.parse::<f64>()? - self.average);
        Ok(self.average)
    }
}
