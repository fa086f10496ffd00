//! Integers as bytes that order as they do.
//!
//! An integer is its sign and length, and then as few digits as it needs, the highest first. A digit
//! has seven bits. That keeps the bytes valid UTF-8, so they can go wherever a text can: in a key,
//! or in a dictionary of terms.

pub(crate) const DIGIT_BITS: u32 = 7;
/// The first byte of 0. Longer numbers count up from it, and negative ones down from just below.
const ZERO: u32 = 0x20;

/// Appends an integer. No integer's bytes begin with another's.
pub fn pack_integer(number: i128, packed: &mut String) {
    let magnitude = if number < 0 { !number } else { number };
    let digits = (i128::BITS - magnitude.leading_zeros()).div_ceil(DIGIT_BITS);
    push_digits((if number < 0 { ZERO - 1 - digits } else { ZERO + digits }).into(), 1, packed);
    push_digits(number as u128, digits, packed);
}

/// Takes the integer that `rest` begins with.
#[inline]
pub fn unpack_integer(rest: &mut &[u8]) -> Option<i128> {
    let tag = u32::from(*rest.split_off_first()?);
    let (sign, digits) = if tag < ZERO { (u128::MAX, ZERO - 1 - tag) } else { (0, tag - ZERO) };
    Some(take_digits(rest, sign, digits)? as i128)
}

pub(crate) fn push_digits(number: u128, digits: u32, packed: &mut String) {
    let digit = |place: u32| char::from((number >> (place * DIGIT_BITS)) as u8 & 0x7f);
    packed.extend((0..digits).rev().map(digit));
}

/// Shifts the next digits into `start`.
#[inline]
pub(crate) fn take_digits(rest: &mut &[u8], start: u128, digits: u32) -> Option<u128> {
    let taken = rest.split_off(..digits as usize)?;
    Some(taken.iter().fold(start, |number, &digit| number << DIGIT_BITS | u128::from(digit)))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn integer() -> impl Strategy<Value = i128> {
        (any::<i128>(), prop_oneof![Just(0), 0..128_u32])
            .prop_map(|(number, shift)| number >> shift)
    }

    proptest! {
        #[test]
        fn integers_keep_their_order_and_read_back(numbers in [integer(), integer()]) {
            let [a, b] = numbers.map(|number| {
                let mut packed = String::new();
                pack_integer(number, &mut packed);
                assert_eq!(unpack_integer(&mut packed.as_bytes()), Some(number));
                packed
            });
            prop_assert_eq!(a.cmp(&b), numbers[0].cmp(&numbers[1]));
        }
    }
}
