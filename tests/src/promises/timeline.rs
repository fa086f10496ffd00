//! Draws a history as SVG: the faults of each process, the clients' results, and any violations. Time runs
//! from left to right, at the same scale in every run. Each mark has a tooltip with its details.

use std::collections::{BTreeMap, BTreeSet};

use super::checker::Violation;
use super::history::{
    Micros, ProcessFaultState, ReadChannel, RequestError, RunHistory, TimeSpan, TransactionOutcome,
};

const PIXELS_PER_SECOND: f64 = 16.0;
const MARGIN: f64 = 130.0;
const ROW: f64 = 22.0;
/// Each bar of commits or answers counts this long.
const BAR: Micros = 250_000;
const LABEL_ROWS: usize = 4;
const VIOLATIONS_DRAWN: usize = 200;

const GOOD: &str = "#4c9a6a";
const REFUSED: &str = "#e0a030";
const SILENT: &str = "#9aa0a6";
const BROKEN: &str = "#d81b1b";
const CONDITIONS: [(ProcessFaultState, &str, &str); 5] = [
    (ProcessFaultState::Sound, "#e3efe6", "running"),
    (ProcessFaultState::Down, "#333333", "down"),
    (ProcessFaultState::Paused, "#5b8fd6", "paused"),
    (ProcessFaultState::BadNetwork, "#a070c8", "bad network"),
    (ProcessFaultState::BadDisk, "#b06a30", "bad disk"),
];

/// The shapes so far, and the top of the next row.
#[derive(Default)]
struct SvgTimeline {
    shapes: String,
    y: f64,
}

/// Draws `record`, with `violations` marked.
pub fn timeline(title: &str, record: &RunHistory, violations: &[Violation]) -> String {
    let ends = record.reads.iter().map(|read| read.span.until);
    let end = ends.chain(record.conditions.iter().map(|it| it.0)).max().unwrap_or(0);
    let mut picture = SvgTimeline { y: 8.0, ..SvgTimeline::default() };
    picture.heading(title, violations);
    let top = picture.y;
    picture.faults(record);
    picture.processes(record, end);
    picture.spans("no majority", &record.outages);
    let takeovers = Vec::from_iter(record.takeovers.iter().map(|it| it.commit));
    picture.spans("rebuilds", &[&record.rebuilds[..], &takeovers].concat());
    picture.clients(record);
    picture.axis(top, end);
    picture.violations(top, end, violations);
    let width = (x(end) + 120.0).max(1100.0);
    let height = picture.y + 2.0 * ROW;
    format!(
        "<svg xmlns='http://www.w3.org/2000/svg' width='{width:.0}' height='{height}' \
         font-family='sans-serif' font-size='11'>\n<rect width='100%' height='100%' fill='white'/>\n\
         {}</svg>\n",
        picture.shapes
    )
}

impl SvgTimeline {
    fn heading(&mut self, title: &str, violations: &[Violation]) {
        self.text(8.0, "black", &format!("{title}: {} violations", violations.len()), "");
        self.y += ROW;
        if let Some(first) = violations.iter().min_by_key(|it| it.at.unwrap_or(Micros::MAX)) {
            let words = first.to_string();
            self.text(8.0, BROKEN, &String::from_iter(words.chars().take(170)), &words);
            self.y += ROW;
        }
        let replies = [(GOOD, "succeeded"), (REFUSED, "refused"), (SILENT, "no reply")];
        let keys = CONDITIONS.iter().map(|(_, colour, name)| (*colour, *name)).chain(replies);
        for (at, (colour, name)) in keys.chain([(BROKEN, "violation")]).enumerate() {
            let left = MARGIN + 105.0 * at as f64;
            self.rectangle([left, self.y + 5.0, 12.0, 12.0], colour, "");
            self.text(left + 16.0, "black", name, "");
        }
        self.y += 1.5 * ROW;
    }

    /// Names each fault, unless one just before had the same name, in the first row that has room.
    fn faults(&mut self, record: &RunHistory) {
        self.text(8.0, "black", "faults", "");
        let (top, mut taken, mut last) = (self.y, [0.0; LABEL_ROWS], ("", 0.0));
        for fault_event in &record.faults {
            let left = x(fault_event.at);
            let tip = format!("{} {}", fault_event.fault, fault_event.details);
            let row = taken.iter().position(|right| *right < left).unwrap_or(LABEL_ROWS - 1);
            let again = fault_event.fault == last.0 && left < last.1;
            let drop = if again { LABEL_ROWS as f64 } else { row as f64 } * 12.0;
            self.y = top + drop;
            self.rectangle([left, self.y + 6.0, 1.0, 58.0 - drop], "#666666", &tip);
            if !again {
                self.text(left + 3.0, "black", &fault_event.fault, &tip);
                taken[row] = left + 6.0 + 6.5 * fault_event.fault.len() as f64;
            }
            last = (&fault_event.fault, left + 4.0 * PIXELS_PER_SECOND);
        }
        self.y = top + 3.0 * ROW;
    }

    fn processes(&mut self, record: &RunHistory, end: Micros) {
        for name in BTreeSet::from_iter(record.conditions.iter().map(|(_, name, _)| name)) {
            self.text(8.0, "black", name, "");
            let changes: Vec<_> = record.conditions.iter().filter(|it| it.1 == *name).collect();
            let ends = changes.iter().skip(1).map(|next| next.0).chain([end]);
            let mut stretches: Vec<_> = changes.iter().zip(ends).collect();
            // A short ailment is drawn wider than it was, and must not be painted over.
            stretches.sort_by_key(|((_, _, condition), _)| *condition != ProcessFaultState::Sound);
            for ((from, _, condition), until) in stretches {
                for (_, colour, tip) in CONDITIONS.iter().filter(|it| it.0 == *condition) {
                    self.band(TimeSpan { from: *from, until }, colour, tip);
                }
            }
            self.y += ROW;
        }
    }

    fn spans(&mut self, name: &str, spans: &[TimeSpan]) {
        self.text(8.0, "black", name, "");
        spans.iter().for_each(|span| self.band(*span, "#c9ccd1", name));
        self.y += ROW;
    }

    fn clients(&mut self, record: &RunHistory) {
        let commits = record.transactions.iter().map(|it| match it.outcome {
            TransactionOutcome::Acknowledged => (it.end.until, 0),
            TransactionOutcome::Aborted => (it.end.until, 1),
            TransactionOutcome::Died | TransactionOutcome::Unknown => (it.end.until, 2),
        });
        self.bars("commits", commits);
        let mut asked: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for read in &record.reads {
            let name = match read.via {
                ReadChannel::Http(node) => format!("answers of node-{}", node + 1),
                ReadChannel::Search | ReadChannel::Select => "answers in SQL".into(),
            };
            let kind = read
                .reply
                .as_ref()
                .map_or_else(|it| 1 + usize::from(*it == RequestError::Silence), |_| 0);
            asked.entry(name).or_default().push((read.span.until, kind));
        }
        asked.into_iter().for_each(|(name, replies)| self.bars(&name, replies.into_iter()));
    }

    /// Stacks what succeeded (0), was refused (1) and had no reply (2).
    fn bars(&mut self, name: &str, events: impl Iterator<Item = (Micros, usize)>) {
        let mut bars: BTreeMap<_, [u32; 3]> = BTreeMap::new();
        events.for_each(|(at, kind)| bars.entry(at / BAR * BAR).or_default()[kind] += 1);
        let most = bars.values().map(|counts| counts.iter().sum()).max().unwrap_or(1_u32);
        self.y += ROW / 2.0;
        self.text(8.0, "black", name, "");
        for (from, counts) in bars {
            let mut floor = self.y + ROW - 3.0;
            for (count, colour) in counts.into_iter().zip([GOOD, REFUSED, SILENT]) {
                let height = (1.2 * ROW * f64::from(count) / f64::from(most)).ceil();
                floor -= height;
                if count > 0 {
                    self.rectangle([x(from), floor, x(BAR) - MARGIN, height], colour, "");
                }
            }
        }
        self.y += ROW;
    }

    fn axis(&mut self, top: f64, end: Micros) {
        for seconds in (0..=end / 1_000_000).step_by(5) {
            let left = x(seconds * 1_000_000);
            self.rectangle([left, top, 1.0, self.y + 4.0 - top], "#00000014", "");
            self.text(left - 6.0, "#666666", &format!("{seconds} s"), "");
        }
        self.y += ROW;
    }

    /// Draws a line through everything at the first violation, and a mark below for the others.
    fn violations(&mut self, top: f64, end: Micros, violations: &[Violation]) {
        let timed = violations.iter().map(|it| (it.at.unwrap_or(end).min(end), it));
        let by_bar = BTreeMap::from_iter(timed.rev().map(|(at, it)| (at / BAR, (at, it))));
        self.text(8.0, "black", "violations", "");
        for (number, (at, violation)) in by_bar.into_values().take(VIOLATIONS_DRAWN).enumerate() {
            let from = if number == 0 { top } else { self.y + 3.0 };
            self.rectangle(
                [x(at) - 1.0, from, 2.0, self.y + ROW - from],
                BROKEN,
                &violation.to_string(),
            );
        }
    }

    fn band(&mut self, span: TimeSpan, colour: &str, tip: &str) {
        let width = (x(span.until) - x(span.from)).max(1.5);
        self.rectangle([x(span.from), self.y + 3.0, width, ROW - 6.0], colour, tip);
    }

    fn rectangle(&mut self, [x, y, width, height]: [f64; 4], colour: &str, tip: &str) {
        let place = format!("x='{x:.1}' y='{y:.1}' width='{width:.1}' height='{height:.1}'");
        self.shapes += &format!("<rect {place} fill='{colour}'>{}</rect>\n", tooltip(tip));
    }

    fn text(&mut self, x: f64, colour: &str, words: &str, tip: &str) {
        let y = self.y + 15.0;
        let words = escaped(words);
        let tip = tooltip(tip);
        self.shapes +=
            &format!("<text x='{x:.1}' y='{y:.1}' fill='{colour}'>{words}{tip}</text>\n");
    }
}

fn x(at: Micros) -> f64 {
    MARGIN + at as f64 / 1e6 * PIXELS_PER_SECOND
}

fn tooltip(tip: &str) -> String {
    if tip.is_empty() { String::new() } else { format!("<title>{}</title>", escaped(tip)) }
}

fn escaped(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace(char::is_control, " ")
}
