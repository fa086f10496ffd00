use tokio::time::sleep;

use super::*;
use crate::node_client::PROGRESS_TIMEOUT;

#[tokio::test(start_paused = true)]
async fn a_batch_is_waited_for_as_long_as_it_moves() {
    let stream = crate::fixtures::stream();
    let began = Instant::now();
    let moving = async {
        for _ in 0..60 {
            sleep(Duration::from_secs(1)).await;
            stream.record_movement();
        }
    };
    let waiting = async { stream.durable(Serial(100)).await.map_err(|_| began.elapsed()) };
    assert_eq!(tokio::join!(moving, waiting).1, Err(Duration::from_secs(60) + PROGRESS_TIMEOUT));
}
