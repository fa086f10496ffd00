//! Reading a decimal number without passing through a float.
//!
//! A field counts in whole units, and a request may name any number: `2.5` on an integer, or
//! `1e400`. To compare exactly it is enough to know the unit at or below the number, and whether
//! the number is that unit.

/// A decimal number rounded down to a whole number of units, and whether that lost anything.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FlooredDecimal {
    /// The greatest unit that is not above the number.
    pub floor: i128,
    /// Whether that is the number itself.
    pub exact: bool,
}

/// Larger than any value of a field, which has at most 38 digits, and than any key of a histogram.
/// Adding one to it cannot overflow.
const BEYOND: i128 = 12 * 10_i128.pow(37);

impl FlooredDecimal {
    /// A whole number of units.
    pub fn exactly(units: impl Into<i128>) -> FlooredDecimal {
        FlooredDecimal { floor: units.into(), exact: true }
    }

    /// Reads a number such as `-12.5e3` in units of `10^-scale`.
    pub fn read(text: &str, scale: u8) -> Option<FlooredDecimal> {
        let (mantissa, exponent) = match text.split_once(['e', 'E']) {
            Some((mantissa, exponent)) => (mantissa, exponent.parse::<i32>().ok()?),
            None => (text, 0),
        };
        let digits = mantissa.strip_prefix(['-', '+']).unwrap_or(mantissa);
        let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
        let digits = whole.bytes().chain(fraction.bytes());
        if whole.len() + fraction.len() == 0 || !digits.clone().all(|byte| byte.is_ascii_digit()) {
            return None;
        }

        let mut places = whole.len() as i64 + i64::from(exponent) + i64::from(scale);
        let shift = |size: i128, digit| size.saturating_mul(10).saturating_add(digit).min(BEYOND);
        let mut size = 0;
        let mut exact = true;
        for digit in digits.map(|byte| i128::from(byte - b'0')) {
            if places > 0 {
                size = shift(size, digit);
                places -= 1;
            } else {
                exact &= digit == 0;
            }
        }
        size = (0..places.min(39)).fold(size, |size, _| shift(size, 0));
        exact &= size < BEYOND;
        let floor = if mantissa.starts_with('-') { -size - i128::from(!exact) } else { size };
        Some(FlooredDecimal { floor, exact })
    }

    /// The least unit that is not below the number.
    pub fn ceiling(self) -> i128 {
        self.floor + i128::from(!self.exact)
    }
}

/// The most decimals that a field or a histogram's key can have.
const MAX_SCALE: u8 = 38;

/// A number as whole units of `10^-scale`, with the least such scale, if it has at most 38 digits.
pub fn read_exactly(text: &str) -> Option<(i128, u8)> {
    (0..=MAX_SCALE).find_map(|scale| {
        FlooredDecimal::read(text, scale).filter(|it| it.exact).map(|it| (it.floor, scale))
    })
}

/// Units of `10^-scale` where OpenSearch has a double: `4.1`, or `50.0`. A whole number that a
/// double would round has no point, so that clients can read it as an integer.
pub fn print_like_double(units: i128, scale: u8) -> String {
    let text = print_trimmed(units, scale.into());
    if text.parse::<i64>().is_ok_and(|whole| whole.unsigned_abs() <= 1 << 53) {
        text + ".0"
    } else {
        text
    }
}

/// Units of `10^-scale` as a number, with no more decimals than it needs.
pub fn print_trimmed(units: i128, scale: u32) -> String {
    let sign = if units < 0 { "-" } else { "" };
    let size = units.unsigned_abs();
    let one = 10_u128.pow(scale);
    let text = format!("{sign}{}.{:02$}", size / one, size % one, scale as usize);
    text.trim_end_matches('0').trim_end_matches('.').to_owned()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_the_unit_at_or_below() {
        for (text, scale, floor, exact) in [
            ("12.50", 2, 1250, true),
            ("12.505", 2, 1250, false),
            ("-12.505", 2, -1251, false),
            ("-0", 0, 0, true),
            ("1.5e3", 0, 1500, true),
            ("1500e-2", 0, 15, true),
            ("1e-400", 2, 0, false),
            ("-1e-400", 2, -1, false),
            ("0e999999", 0, 0, true),
            ("9007199254740993", 0, 9_007_199_254_740_993, true),
            ("1e400", 0, BEYOND, false),
        ] {
            assert_eq!(
                FlooredDecimal::read(text, scale),
                Some(FlooredDecimal { floor, exact }),
                "{text}"
            );
        }
        for text in ["", "-", ".", "1e", "1.2.3", "--1", "NaN", "1 "] {
            assert_eq!(FlooredDecimal::read(text, 0), None, "{text}");
        }
    }

    #[test]
    fn prints_only_the_decimals_needed() {
        let printed = [0, 100_000, 1250, -500].map(|micros| print_trimmed(micros, 3));
        assert_eq!(printed, ["0", "100", "1.25", "-0.5"]);
    }
}
