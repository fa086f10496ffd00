// Reads Prometheus histograms, and works out rates and percentiles between two readings.

/** @typedef {Map<number, number>} Histogram How many events took at most each number of seconds. */

/**
 * Adds up the buckets of every series of a histogram that has a label.
 * @param {string} text
 * @param {string} name
 * @param {string} [label]
 * @returns {Histogram}
 */
export function readHistogram(text, name, label = "") {
  const histogram = new Map();
  for (const line of text.split("\n")) {
    const bucket = line.startsWith(`${name}_bucket{`) && line.includes(label) && line.match(/[{,]le="([^"]+)".* (\d+)$/);
    if (!bucket) continue;
    const seconds = bucket[1] === "+Inf" ? Infinity : Number(bucket[1]);
    histogram.set(seconds, (histogram.get(seconds) ?? 0) + Number(bucket[2]));
  }
  return histogram;
}

/**
 * Describes the events between two readings. What is unknown is NaN, as after a restart.
 * @param {Histogram} before
 * @param {Histogram} after
 * @param {number} seconds
 */
export function between(before, after, seconds) {
  /** @param {number} bound */
  const upTo = (bound) => (after.get(bound) ?? NaN) - (before.get(bound) ?? NaN);
  const events = upTo(Infinity);
  const bounds = [...after.keys()].sort((a, b) => a - b);
  /** @param {number} fraction */
  const percentileMs = (fraction) => {
    if (!(events > 0)) return NaN;
    const at = bounds.findIndex((bound) => upTo(bound) >= fraction * events);
    const lower = bounds[at - 1] ?? 0;
    if (bounds[at] === Infinity) return 1000 * lower;
    const below = at > 0 ? upTo(lower) : 0;
    return 1000 * (lower + ((bounds[at] - lower) * (fraction * events - below)) / (upTo(bounds[at]) - below));
  };
  return { rate: events >= 0 ? events / seconds : NaN, p50: percentileMs(0.5), p99: percentileMs(0.99) };
}
