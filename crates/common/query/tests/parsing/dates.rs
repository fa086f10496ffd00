use jiff::Timestamp;
use jiff::tz::{TimeZone, TimeZoneDatabase};
use serde_json::{Value, json};
use snapdex_query::{
    AggregationKind, CalendarUnit, DateBucketing, DateInterval, Query, Range, Scalar, iso_8601,
};

use crate::queries::filter;
use crate::request;

/// The first instant inside a range, and the first after it.
fn ends(range: Value) -> [String; 2] {
    match filter(json!({"range": {"listed": range}})) {
        Query::Range {
            range: Range { from: Some(Scalar::Int(from)), to: Some(Scalar::Int(to)) },
            ..
        } => [from, to].map(|micros| iso_8601(micros as i64)),
        other => panic!("not a closed range: {other:?}"),
    }
}

fn printed(metric: Value, number: &str) -> String {
    let request = request(&json!({"aggs": {"a": {"min": metric}}}).to_string()).unwrap();
    let AggregationKind::Metric(metric) = &request.aggregations[0].kind else { unreachable!() };
    metric.format.as_ref().unwrap().print(number)
}

#[test]
fn dates_are_read_to_the_right_end() {
    for (range, from, to) in [
        (
            json!({"gte": "2026", "lte": "2026-03-04"}),
            "2026-01-01T00:00:00.000Z",
            "2026-03-05T00:00:00.000Z",
        ),
        (
            json!({"gt": "2026-03-04T05:06:07.000008+01:00", "lt": "9999-12-31T23:59:59Z"}),
            "2026-03-04T04:06:07.000009Z",
            "9999-12-31T23:59:59.000Z",
        ),
        (
            json!({"gte": 2026, "lte": 2026.5}),
            "1970-01-01T00:00:02.026Z",
            "1970-01-01T00:00:02.026501Z",
        ),
        (
            json!({"gt": "now-1M/M", "lte": "now/w"}),
            "2027-01-01T00:00:00.000Z",
            "2027-01-11T00:00:00.000Z",
        ),
        (
            json!({"gte": "2026-01-31||+1M", "lt": "now+1h/d"}),
            "2026-02-28T00:00:00.000Z",
            "2027-01-04T00:00:00.000Z",
        ),
        (
            json!({"gte": "2026-03-29", "lte": "2026-03-29", "time_zone": "Europe/Vilnius"}),
            "2026-03-28T22:00:00.000Z",
            "2026-03-29T21:00:00.000Z",
        ),
        (
            json!({"gte": "4 Mar 26 1:05 PM", "lt": 1800000000, "format": "d MMM yy h:mm a||epoch_second", "time_zone": "-03:30"}),
            "2026-03-04T16:35:00.000Z",
            "2027-01-15T08:00:00.000Z",
        ),
        (
            json!({"gte": "2026-03-04T05:06:07.5Z", "lt": "2026-03-04T05:06:08.000009Z", "format": "date_time"}),
            "2026-03-04T05:06:07.500Z",
            "2026-03-04T05:06:08.000009Z",
        ),
    ] {
        assert_eq!(ends(range), [from, to]);
    }
}

/// Whether a range on a date holds an instant.
fn holder(range: Value) -> impl Fn(i64) -> bool {
    let query = filter(json!({"range": {"listed": range}}));
    move |micros| match &query {
        Query::Range { range: Range { from, to }, .. } => {
            let value = Scalar::Int(micros.into());
            from.as_ref().is_none_or(|it| *it <= value) && to.as_ref().is_none_or(|it| value < *it)
        }
        other => panic!("not a range: {other:?}"),
    }
}

/// The parser turns a day into instants. This goes the other way, which has no ambiguities: an
/// instant is in the range if its own local date is.
#[test]
fn a_day_holds_just_the_instants_of_that_local_date() {
    const HALF_HOUR: i64 = 1_800_000_000;
    let zones = "America/Nuuk America/Havana America/Sao_Paulo America/Toronto Asia/Dhaka \
        Australia/Lord_Howe Europe/Vilnius Pacific/Apia";
    for name in zones.split(' ') {
        let zone = TimeZoneDatabase::bundled().get(name).unwrap();
        let date_of =
            |micros| zone.to_datetime(Timestamp::from_microsecond(micros).unwrap()).date();
        let changes = zone.following("1915-01-01T00:00Z".parse().unwrap());
        let changes = changes.map(|change| change.timestamp().as_microsecond());
        for change in changes.take_while(|&change| change < crate::NOW_MICROS) {
            // If the clock goes back over midnight, neither day is a single stretch of time.
            if date_of(change) < date_of(change - 1) {
                continue;
            }
            let near =
                (-52..=52).flat_map(|steps| [-1, 0].map(|it| change + steps * HALF_HOUR + it));
            let near = Vec::from_iter(near.map(|micros| (micros, date_of(micros))));
            for day in [date_of(change - 1), date_of(change)] {
                for text in [day.to_string(), format!("{day}||/d")] {
                    let [gte, gt, lte, lt] = ["gte", "gt", "lte", "lt"]
                        .map(|side| holder(json!({side: text, "time_zone": name})));
                    for &(micros, date) in &near {
                        assert_eq!(
                            [gte(micros), gt(micros), lte(micros), lt(micros)],
                            [date >= day, date > day, date <= day, date < day],
                            "{text} in {name}, at {}",
                            iso_8601(micros)
                        );
                    }
                }
            }
        }
    }
}

#[test]
fn a_whole_second_is_the_same_however_it_is_written() {
    for second in [1_700_000_000_i64, 2026, 0, -5] {
        let iso = Timestamp::from_second(second).unwrap().to_string();
        let formats = ["epoch_second", "iso8601||epoch_second", "date||iso8601||epoch_second"];
        let mut spellings = Vec::from_iter(formats.map(|format| (json!(second), format)));
        spellings.push((json!(second.to_string()), "epoch_second"));
        spellings.push((json!(iso), "iso8601||epoch_second"));
        for (value, format) in spellings {
            let [gte, gt, lte, lt] = ["gte", "gt", "lte", "lt"]
                .map(|side| holder(json!({side: value, "format": format})));
            for micros in [-1, 0, 1, 999_999, 1_000_000].map(|it| second * 1_000_000 + it) {
                let its = micros.div_euclid(1_000_000);
                assert_eq!(
                    [gte(micros), gt(micros), lte(micros), lt(micros)],
                    [its >= second, its > second, its <= second, its < second],
                    "{value} as {format}, at {micros}"
                );
            }
        }
    }
    let fraction = json!({"gte": 5, "lte": 5.5, "format": "epoch_second"});
    assert_eq!(ends(fraction), ["1970-01-01T00:00:05.000Z", "1970-01-01T00:00:05.500001Z"]);
}

#[test]
fn date_math_reaches_the_last_day_of_9999() {
    let range = json!({"gte": "9999-12-31||-1M/h", "lte": "9999-12-31||/d"});
    assert_eq!(ends(range), ["9999-11-30T00:00:00.000Z", "+10000-01-01T00:00:00.000Z"]);
}

#[test]
fn formats_print() {
    for (format, zone, expected) in [
        ("strict_date_optional_time", "Asia/Kathmandu", "2027-01-04T16:15:00.000250+05:45"),
        ("date_time_no_millis", "UTC", "2027-01-04T10:30:00Z"),
        ("EEEE d MMMM ''yy, h a Z", "-11:00", "Sunday 3 January '27, 11 PM -1100"),
        ("YYYY-'W'ww QQQ DDD", "-11:00", "2026-W53 Q1 003"),
        ("iso8601", "GMT+1", "2027-01-04T11:30:00.000250+01:00"),
        ("basic_date_time", "UTC", "20270104T103000.000Z"),
        ("basic_date_time", "-03:30", "20270104T070000.000-03:30"),
        ("strict_weekyear_week", "UTC-11:00", "2026-W53"),
        ("epoch_second", "UTC", "1799058600.00025"),
    ] {
        let metric = json!({"field": "listed", "format": format, "time_zone": zone});
        assert_eq!(printed(metric, "1799058600000.25"), expected);
    }
    for (format, number, expected) in [
        ("$#,##0.00", "-1234567.125", "-$1,234,567.12"),
        ("0.0#", "0.135", "0.14"),
        ("000.##", "7.0", "007"),
        ("#", "0.2", "0"),
        ("#.##", "0.5", "0.5"),
        ("#,###.##", "-0.5", "-0.5"),
        ("#.00", "0.5", ".50"),
        (".##", "7", "7.0"),
        ("0", "NaN", "NaN"),
    ] {
        assert_eq!(printed(json!({"field": "weight", "format": format}), number), expected);
    }
    assert_eq!(printed(json!({"field": "sold"}), "0.5"), "true");
    assert_eq!(iso_8601(-1), "1969-12-31T23:59:59.999999Z");
    assert_eq!(iso_8601(i64::MAX - 1), "+294247-01-10T04:00:54.775806Z");
    assert_eq!([i64::MIN, i64::MAX].map(iso_8601), ["-infinity", "infinity"]);
}

#[test]
fn steps_follow_the_local_clock() {
    const HOUR: DateInterval = DateInterval::Clock(3_600_000_000);
    const FIXED_DAY: DateInterval = DateInterval::Fixed(86_400_000_000);
    const DAY: DateInterval = DateInterval::Calendar(CalendarUnit::Day);
    for (zone, interval, instant, start, next) in [
        // An hour that happens twice is two steps.
        ("Europe/Vilnius", HOUR, "2026-10-25T00:30Z", "2026-10-25T00:00Z", "2026-10-25T01:00Z"),
        // The clock went from 02:00 to 02:30.
        (
            "Australia/Lord_Howe",
            HOUR,
            "2026-10-03T15:45Z",
            "2026-10-03T14:30Z",
            "2026-10-03T16:00Z",
        ),
        // This day had no midnight.
        ("America/Sao_Paulo", DAY, "2017-10-15T12:00Z", "2017-10-15T03:00Z", "2017-10-16T02:00Z"),
        (
            "America/Havana",
            FIXED_DAY,
            "2024-03-10T12:00Z",
            "2024-03-10T05:00Z",
            "2024-03-11T04:00Z",
        ),
        (
            "America/Havana",
            FIXED_DAY,
            "2024-03-10T04:59Z",
            "2024-03-09T05:00Z",
            "2024-03-10T05:00Z",
        ),
        // The day after this one was left out.
        ("Pacific/Apia", DAY, "2011-12-29T12:00Z", "2011-12-29T10:00Z", "2011-12-30T10:00Z"),
    ] {
        let micros = |text: &str| text.parse::<Timestamp>().unwrap().as_microsecond();
        let steps =
            DateBucketing { interval, zone: TimeZone::get(zone).unwrap(), offset_micros: 0 };
        assert_eq!(steps.floor(micros(instant)), micros(start), "{zone}");
        assert_eq!(steps.next(micros(start)), micros(next), "{zone}");
        steps.next(steps.floor(i64::MAX));
        steps.next(steps.floor(i64::MIN));
    }
}

#[test]
fn rounding_up_includes_an_hour_that_was_repeated_before_midnight() {
    // At 00:01 on the 7th, the clocks went back to 23:01 on the 6th.
    let holds = holder(json!({"lte": "2010-11-06||/d", "time_zone": "America/St_Johns"}));
    let second_midnight = "2010-11-07T03:30Z".parse::<Timestamp>().unwrap().as_microsecond();
    assert!(holds(second_midnight - 1) && !holds(second_midnight));
}
