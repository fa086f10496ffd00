//! Keeping OpenSearch in step with PostgreSQL, through an outbox.
//!
//! A trigger notes the id of each row that a transaction changes. Ten times a second the feeder
//! takes the ids that have been committed, reads those rows at the same snapshot, and sends them in
//! one bulk request. It commits only once OpenSearch has them, so nothing is lost or out of order.
//! A row that changed twice meanwhile is sent once, and one that was rolled back never.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use snapdex_larkspur::table;
use tokio::time::{MissedTickBehavior, interval};
use tokio_postgres::Client;

use super::bulk;
use crate::system::http::HttpClient;
use crate::system::postgres::Server;

const PERIOD: Duration = Duration::from_millis(100);

const MAKE_OUTBOX: &str = "CREATE TABLE outbox (id bigint);
    CREATE FUNCTION note_change() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN INSERT INTO outbox VALUES (coalesce(NEW.id, OLD.id)); RETURN NULL; END';
    CREATE TRIGGER note_change AFTER INSERT OR UPDATE OR DELETE ON listings
        FOR EACH ROW EXECUTE FUNCTION note_change()";

const TAKE: &str = r#"WITH taken AS (DELETE FROM outbox RETURNING id)
    SELECT string_agg(coalesce(
        (SELECT format(E'{"index":{"_id":"%s"}}\n%s\n', id, to_jsonb(listings) - 'id' - 'words')
            FROM listings WHERE id = changed.id),
        format(E'{"delete":{"_id":"%s"}}\n', id)), '')
    FROM (SELECT DISTINCT id FROM taken) changed"#;

/// Makes the outbox, and feeds from it until the run ends.
pub async fn start(database: &Server, http: Arc<HttpClient>) -> Result<()> {
    database.run(MAKE_OUTBOX).await?;
    let mut session = database.session().await?;
    let mut ticks = interval(PERIOD);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    tokio::spawn(async move {
        while !session.is_closed() {
            ticks.tick().await;
            if let Err(error) = feed(&mut session, &http).await {
                eprintln!("the feeder will try again: {error:#}");
            }
        }
    });
    Ok(())
}

async fn feed(session: &mut Client, http: &HttpClient) -> Result<()> {
    let transaction = session.transaction().await?;
    if let Some(actions) = transaction.query_one(TAKE, &[]).await?.get(0) {
        bulk::send(http, table::NAME, actions).await?;
    }
    Ok(transaction.commit().await?)
}
