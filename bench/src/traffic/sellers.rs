//! Sellers, who edit thousands of rows in one transaction and search as they go.
//!
//! A seller puts listings into a sale, a thousand at a step: each gets a new price and the sale's
//! tag. After each step the seller searches for that tag. Nobody else has it, so the total must be
//! exactly the number of rows edited so far, and every such search is checked for that.

use std::f64::consts::GOLDEN_RATIO;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use snapdex_larkspur::{Random, sale_search};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_postgres::Client;

use super::row_chooser::{RowClaim, RowClaimMode};
use super::shared_state::SharedTrafficState;
use crate::check::{self, CheckedAnswerKind};
use crate::percentiles::millis;

const WRITES_PER_SELLER: f64 = 1_000.0;
const ROWS_PER_STEP: u64 = 1_000;
const EDITS_AT_ONCE: usize = 4;
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(100);

/// How long the parts of a seller's transaction took.
pub struct SellerLatencies {
    pub edit: Duration,
    pub search: Duration,
    /// Absent if it rolled back.
    pub commit: Option<Duration>,
}

/// Keeps one seller at work for each 1,000 transactions a second, rounded up.
pub async fn follow_the_write_rate(market: Arc<SharedTrafficState>) {
    let mut rate = market.write_rate.subscribe();
    for place in 0.. {
        let wanted = rate.wait_for(|&rate| has_room(rate, place));
        if market.closing.run_until_cancelled(wanted).await.is_none() {
            return;
        }
        market.tasks.spawn(keep_selling(market.clone(), place));
    }
}

fn has_room(write_rate: f64, place: u32) -> bool {
    write_rate > f64::from(place) * WRITES_PER_SELLER
}

async fn keep_selling(market: Arc<SharedTrafficState>, place: u32) {
    let mut rate = market.write_rate.subscribe();
    // Sellers that begin together would all commit together for ever, so each one's first is shorter.
    let mut length = market.minute.mul_f64(1.0 - (f64::from(place) * GOLDEN_RATIO).fract());
    loop {
        let wanted = rate.wait_for(|&rate| has_room(rate, place));
        if market.closing.run_until_cancelled(wanted).await.is_none() {
            return;
        }
        if market.tolerate(sell_slowly(&market, place, length).await).is_none() {
            sleep(PAUSE_AFTER_FAILURE).await;
        }
        length = market.minute;
    }
}

/// One transaction of this `length`. It ends early if the rate of writes leaves no room for it.
async fn sell_slowly(market: &SharedTrafficState, place: u32, length: Duration) -> Result<()> {
    let began = Instant::now();
    let mut rate = market.write_rate.subscribe();
    let mut lasts_until = async |share: f64| {
        tokio::select! {
            biased;
            _ = rate.wait_for(|&rate| !has_room(rate, place)) => false,
            () = sleep_until(began + length.mul_f64(share)) => true,
        }
    };
    let mut sale = SellerTransaction::begin(market).await?;
    let rows = sale.random.within(1_000..=5_000);
    let phase = sale.random.fraction();
    let steps = rows.div_ceil(ROWS_PER_STEP);
    for step in 0..steps {
        if !lasts_until((step as f64 + phase) / steps as f64).await {
            break;
        }
        sale.edit(ROWS_PER_STEP.min(rows - step * ROWS_PER_STEP)).await?;
        let took = sale.search().await?;
        market.notes.lock().seller_search_millis.push(millis(took));
    }
    lasts_until(1.0).await;
    let rolls_back = sale.random.below(3) == 0;
    sale.end(rolls_back).await.map(drop)
}

/// Times `count` transactions of one step each, begun at even intervals over `length`.
pub async fn time_edits(
    market: &SharedTrafficState,
    rows: u64,
    count: u32,
    length: Duration,
) -> Result<Vec<SellerLatencies>> {
    let one = async |number: u32| {
        sleep(length * number / count).await;
        let mut sale = SellerTransaction::begin(market).await?;
        let edit = sale.edit(rows).await?;
        let search = sale.search().await?;
        let rolls_back = number % 3 == 2;
        let end = sale.end(rolls_back).await?;
        Ok(SellerLatencies { edit, search, commit: (!rolls_back).then_some(end) })
    };
    try_join_all((0..count).map(one)).await
}

/// Keeps `count` transactions open, each with `rows` rows edited, until `work` is done.
pub async fn beside_open_edits<T>(
    market: &SharedTrafficState,
    count: u64,
    rows: u64,
    work: impl Future<Output = Result<T>>,
) -> Result<T> {
    let open = |_| async {
        let mut sale = SellerTransaction::begin(market).await?;
        sale.edit(rows).await?;
        // A search makes sure that the index has the edit.
        sale.search().await.map(|_| sale)
    };
    let opening = stream::iter(0..count).map(open).buffer_unordered(EDITS_AT_ONCE);
    let sales: Vec<_> = opening.try_collect().await?;
    let done = work.await;
    try_join_all(sales.into_iter().map(|sale| sale.end(true))).await?;
    done
}

/// One transaction of two steps, with a scan beside each search.
pub async fn check_by_scan(market: &SharedTrafficState) -> Result<()> {
    let mut sale = SellerTransaction::begin(market).await?;
    for _ in 0..2 {
        sale.edit(ROWS_PER_STEP).await?;
        let body = sale_search(&sale.tag);
        let [answer, expected] = market.system.search_and_scan_within(&sale.session, &body).await?;
        market
            .evidence
            .record(CheckedAnswerKind::Seller, check::compare(&body, &answer, &expected));
    }
    sale.end(false).await.map(drop)
}

/// A seller's open transaction. Each of its methods returns how long the system took.
struct SellerTransaction<'a> {
    market: &'a SharedTrafficState,
    session: Client,
    random: Random,
    tag: String,
    claims: Vec<RowClaim>,
    edited: u64,
}

impl<'a> SellerTransaction<'a> {
    async fn begin(market: &'a SharedTrafficState) -> Result<Self> {
        let session = market.system.session().await?;
        let mut random = market.random();
        session.batch_execute("BEGIN").await?;
        let tag = format!("sale-{:x}", random.bits());
        Ok(SellerTransaction { market, session, random, tag, claims: Vec::new(), edited: 0 })
    }

    async fn edit(&mut self, rows: u64) -> Result<Duration> {
        const EDIT: &str = "UPDATE listings SET price = price + 1, tags = $2 WHERE id = ANY($1)";
        let claims = self.market.ranks.lock().claim(rows, RowClaimMode::Sole, &mut self.random);
        let ids: Vec<i64> = claims.iter().map(|claim| claim.id).collect();
        self.claims.extend(claims);
        let began = Instant::now();
        self.edited += self.session.execute(EDIT, &[&ids, &vec![&self.tag]]).await?;
        Ok(began.elapsed())
    }

    async fn search(&self) -> Result<Duration> {
        let began = Instant::now();
        let body = sale_search(&self.tag);
        let answer = self.market.system.search_within(&self.session, &body).await?;
        let took = began.elapsed();
        let verdict = check::total(&answer).and_then(|total| {
            ensure!(total == self.edited, "a seller edited {} rows and found {total}", self.edited);
            Ok(())
        });
        self.market.evidence.record(CheckedAnswerKind::SellerTotal, verdict);
        Ok(took)
    }

    async fn end(self, rolls_back: bool) -> Result<Duration> {
        let _gate = self.market.gate.read().await;
        let began = Instant::now();
        let ended =
            self.session.batch_execute(if rolls_back { "ROLLBACK" } else { "COMMIT" }).await;
        let took = began.elapsed();
        self.market.record(|ledger| {
            let edit = ledger.sale(&self.tag);
            let edits = self.claims.iter().map(|claim| (claim.id, edit.clone())).collect();
            ledger.finish(edits, ended.is_ok().then_some(!rolls_back));
        });
        Ok(ended.map(|()| took)?)
    }
}

impl Drop for SellerTransaction<'_> {
    fn drop(&mut self) {
        self.market.ranks.lock().release(&self.claims);
    }
}
