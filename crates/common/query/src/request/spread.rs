//! The figures that `extended_stats` has beyond those of `stats`.

/// A figure that is computed from the sum of the values' squares.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Spread {
    /// That sum.
    SumOfSquares,
    /// The variance.
    Variance(Estimate),
    /// Its square root.
    Deviation(Estimate),
    /// The mean, plus this many standard deviations.
    Bound(Estimate, f64),
}

/// What the values are taken to be.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Estimate {
    /// All that there are, as in SQL's `var_pop`.
    Population,
    /// A sample, as in `var_samp`.
    Sample,
}

use Estimate::{Population, Sample};

impl Spread {
    /// The members that follow those of `stats`.
    pub const MEMBERS: [(&str, Spread); 7] = [
        ("sum_of_squares", Spread::SumOfSquares),
        ("variance", Spread::Variance(Population)),
        ("variance_population", Spread::Variance(Population)),
        ("variance_sampling", Spread::Variance(Sample)),
        ("std_deviation", Spread::Deviation(Population)),
        ("std_deviation_population", Spread::Deviation(Population)),
        ("std_deviation_sampling", Spread::Deviation(Sample)),
    ];

    /// The members of `std_deviation_bounds`.
    pub fn bounds(sigma: f64) -> [(&'static str, Spread); 6] {
        [
            ("upper", Spread::Bound(Population, sigma)),
            ("lower", Spread::Bound(Population, -sigma)),
            ("upper_population", Spread::Bound(Population, sigma)),
            ("lower_population", Spread::Bound(Population, -sigma)),
            ("upper_sampling", Spread::Bound(Sample, sigma)),
            ("lower_sampling", Spread::Bound(Sample, -sigma)),
        ]
    }

    /// The figure that an `order` calls by this name, such as `variance` or `std_upper`.
    pub(crate) fn named(name: &str, sigma: f64) -> Option<Spread> {
        let member = Spread::MEMBERS.into_iter().find(|it| it.0 == name);
        let bound =
            || Spread::bounds(sigma).into_iter().find(|it| Some(it.0) == name.strip_prefix("std_"));
        member.or_else(bound).map(|(_, figure)| figure)
    }
}
