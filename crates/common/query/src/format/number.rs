//! The common part of Java's `DecimalFormat`: `0.00`, `#,##0`, `$0.0#`.

use snapdex_schema::Result;

use crate::decimal::FlooredDecimal;

const MAX_FORMAT_BYTES: usize = 64;

/// A pattern for numbers.
#[derive(Clone, Debug)]
pub struct NumberFormat {
    prefix: String,
    suffix: String,
    min_digits: usize,
    group_digits: Option<usize>,
    min_decimals: usize,
    max_decimals: usize,
}

impl NumberFormat {
    pub fn new(pattern: &str) -> Result<NumberFormat> {
        let is_digits = |c: char| "#0,.".contains(c);
        let (prefix, rest) = pattern.split_at(pattern.find(is_digits).unwrap_or(pattern.len()));
        let (digits, suffix) = rest.split_at(rest.find(|c| !is_digits(c)).unwrap_or(rest.len()));
        let (whole, decimals) = digits.split_once('.').unwrap_or((digits, ""));
        if pattern.len() > MAX_FORMAT_BYTES
            || !digits.contains(['#', '0'])
            || whole.ends_with(',')
            || decimals.contains([',', '.'])
            || suffix.contains(is_digits)
            || pattern.contains(['%', '‰', '¤', ';', '\''])
        {
            refuse!("the number [format] [{pattern}] is not supported; use one like #,##0.00");
        }
        // In a pattern with a point but no `0`, Java takes the `#` nearest to the point for one.
        let implies_zero = digits.contains('.') && !digits.contains('0');
        Ok(NumberFormat {
            prefix: prefix.to_owned(),
            suffix: suffix.to_owned(),
            min_digits: whole.matches('0').count() + usize::from(implies_zero && !whole.is_empty()),
            group_digits: whole.rsplit_once(',').map(|(_, group)| group.len()),
            min_decimals: decimals.matches('0').count()
                + usize::from(implies_zero && whole.is_empty()),
            max_decimals: decimals.len(),
        })
    }

    /// `None` if the number is not finite, or has more than 37 digits in this format.
    pub fn print(&self, number: &str) -> Option<String> {
        let sign = if number.starts_with('-') { "-" } else { "" };
        let tenths = FlooredDecimal::read(&number[sign.len()..], self.max_decimals as u8 + 1)
            .filter(|tenths| tenths.floor < 10_i128.pow(38))?;
        let units = tenths.floor / 10;
        let rest = tenths.floor % 10;
        let up = rest > 5 || (rest == 5 && (!tenths.exact || units % 2 == 1));
        let width = self.min_digits + self.max_decimals;
        let digits = format!("{:0width$}", units + i128::from(up));
        let (whole, decimals) = digits.split_at(digits.len() - self.max_decimals);
        let decimals = &decimals[..decimals.trim_end_matches('0').len().max(self.min_decimals)];
        let whole = if whole.is_empty() && decimals.is_empty() { "0" } else { whole };

        let mut out = format!("{sign}{}", self.prefix);
        for (place, digit) in whole.char_indices() {
            let left = whole.len() - place;
            if place > 0 && self.group_digits.is_some_and(|group| left % group == 0) {
                out.push(',');
            }
            out.push(digit);
        }
        let point = if decimals.is_empty() { "" } else { "." };
        Some(format!("{out}{point}{decimals}{}", self.suffix))
    }

    /// `None` unless [`undo`](Self::undo) gives the same number back.
    pub fn print_exactly(&self, number: &str) -> Option<String> {
        let units = |text: &str| FlooredDecimal::read(text, self.max_decimals as u8);
        let exact = units(number).filter(|units| units.exact)?;
        self.print(number).filter(|printed| units(&self.undo(printed)) == Some(exact))
    }

    /// A printed number, without what this format added to it.
    pub fn undo(&self, text: &str) -> String {
        if let "NaN" | "Infinity" | "-Infinity" = text {
            return text.to_owned();
        }
        let text = text.strip_suffix(&self.suffix).unwrap_or(text);
        text.replacen(&self.prefix, "", 1).replace(',', "")
    }
}

/// A number's digits, laid out as Java prints a double, since clients look buckets up by keys such
/// as `100.0-1.0E7`.
pub fn java_number(number: &str) -> String {
    let (mantissa, exponent) = number.split_once('e').unwrap_or((number, "0"));
    let (sign, mantissa) = mantissa.split_at(usize::from(mantissa.starts_with('-')));
    let (whole, decimals) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let digits = format!("{whole}{decimals}");
    let significant = digits.trim_start_matches('0');
    let zeros = digits.len() - significant.len();
    let exponent = exponent.parse().unwrap_or(0) + whole.len() as i64 - zeros as i64 - 1;
    if significant.is_empty() || (-3..7).contains(&exponent) {
        return number.to_owned();
    }
    let (first, rest) = significant.trim_end_matches('0').split_at(1);
    format!("{sign}{first}.{rest:0<1}E{exponent}")
}
