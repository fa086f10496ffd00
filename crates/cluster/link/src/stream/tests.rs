use tokio::time::sleep;

use super::*;
use crate::node_client::PROGRESS_TIMEOUT;

#[tokio::test(start_paused = true)]
async fn a_batch_is_waited_for_as_long_as_the_leader_applies_more_of_it() {
    let stream = crate::fixtures::stream();
    let began = Instant::now();
    let applying = async {
        for serial in 1..=60 {
            sleep(Duration::from_secs(1)).await;
            let at_leader = Some(Serial(serial));
            stream.record_replication(ReplicationProgress { everywhere: Serial(0), at_leader });
        }
    };
    let waiting = async { stream.durable(Serial(100)).await.map_err(|_| began.elapsed()) };
    assert_eq!(tokio::join!(applying, waiting).1, Err(Duration::from_secs(60) + PROGRESS_TIMEOUT));
}
