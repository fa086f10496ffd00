//! The transport, over real sockets.

use serde::{Deserialize, Serialize};
use snapdex_protocol::{Cluster, Member, MemberId, Message, Network, Router, bind, requests};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;

#[derive(Serialize, Deserialize)]
struct Echo(String);
#[derive(Serialize, Deserialize)]
struct Unserved;
#[derive(Serialize, Deserialize)]
struct TestMessage(u32);

requests! {
    Echo = 1 => String;
    Unserved = 2 => ();
}

impl Message for TestMessage {
    const METHOD: u16 = 3;
}

async fn listen() -> (TcpListener, Cluster) {
    let listener = bind("127.0.0.1:0").await.unwrap();
    let member = Member { name: "a".into(), address: listener.local_addr().unwrap().to_string() };
    (listener, Cluster { name: "shop".into(), nodes: vec![member], stores: vec![] })
}

fn echoing() -> Router {
    Router::default().request(|Echo(text)| async { text })
}

async fn echo(network: &Network, text: &str) -> Result<String, String> {
    network.call(MemberId::of("a"), &Echo(text.into())).await.map_err(|error| error.to_string())
}

#[tokio::test]
async fn each_call_gets_its_own_reply_and_messages_keep_their_order() {
    let (listener, cluster) = listen().await;
    let (taken, mut notes) = mpsc::unbounded_channel();
    let router = echoing().message(move |TestMessage(n)| taken.send(n).unwrap());
    tokio::spawn(router.serve(listener, &cluster));
    let network = Network::new(&cluster);

    let texts: Vec<String> = (0..23).map(|power| "x".repeat(1 << power)).collect();
    let replies = futures::future::join_all(texts.iter().map(|text| echo(&network, text))).await;
    assert!(replies.into_iter().map(Result::unwrap).eq(texts));
    assert!(network.call(MemberId::of("a"), &Unserved).await.is_err());

    let peer = network.peer(MemberId::of("a")).unwrap();
    (0..1000).for_each(|n| peer.send(&TestMessage(n)));
    for n in 0..1000 {
        assert_eq!(notes.recv().await, Some(n));
    }
}

#[tokio::test]
async fn strangers_and_garbage_are_turned_away() {
    let (listener, cluster) = listen().await;
    tokio::spawn(echoing().serve(listener, &cluster));

    let foreign = Network::new(&Cluster { name: "bank".into(), ..cluster.clone() });
    assert!(echo(&foreign, "hello").await.unwrap_err().contains("another cluster"));

    for greets in [false, true] {
        let mut stream = TcpStream::connect(&cluster.nodes[0].address).await.unwrap();
        let mut greeting = [0; 18];
        stream.read_exact(&mut greeting).await.unwrap();
        if greets {
            stream.write_all(&greeting).await.unwrap();
        }
        stream.write_all(&[0xff; 100]).await.unwrap();
        let _ = stream.read_to_end(&mut Vec::new()).await;
    }
    assert_eq!(echo(&Network::new(&cluster), "hello").await.unwrap(), "hello");
}

#[tokio::test]
async fn a_silent_peer_fails_its_calls_and_is_reached_again() {
    let (listener, cluster) = listen().await;
    let network = Network::new(&cluster);
    let greet_and_freeze = async {
        let (mut stream, _) = listener.accept().await.unwrap();
        let mut greeting = [0; 18];
        stream.read_exact(&mut greeting).await.unwrap();
        stream.write_all(&greeting).await.unwrap();
        stream
    };
    let (reply, _frozen) = tokio::join!(echo(&network, "hello"), greet_and_freeze);
    assert!(reply.unwrap_err().contains("timed out"));
    assert!(network.is_down(MemberId::of("a")));

    tokio::spawn(echoing().serve(listener, &cluster));
    assert_eq!(echo(&network, "again").await.unwrap(), "again");
}

#[tokio::test]
async fn a_peer_that_is_only_slow_is_waited_for() {
    let (listener, cluster) = listen().await;
    let slowly = |Echo(text)| async {
        tokio::time::sleep(std::time::Duration::from_secs(3)).await;
        text
    };
    tokio::spawn(Router::default().request(slowly).serve(listener, &cluster));
    assert_eq!(echo(&Network::new(&cluster), "hello").await.unwrap(), "hello");
}

#[tokio::test]
async fn a_peer_is_found_at_its_new_address_though_another_has_the_old() {
    let ((old, cluster), (new, moved)) = (listen().await, listen().await);
    let answering = |name: &'static str| {
        Router::of(MemberId::of(name)).request(move |Echo(_)| async move { name.into() })
    };
    tokio::spawn(answering("usurper").serve(old, &cluster));
    tokio::spawn(answering("a").serve(new, &cluster));
    let network = Network::new(&cluster);
    let echo = Echo(Default::default());
    let refusal = network.call(MemberId::of("a"), &echo).await.unwrap_err();
    assert!(refusal.to_string().contains("another member's"), "{refusal}");

    network.learn(&moved.nodes[0]);
    let reply = loop {
        if let Ok(reply) = network.call(MemberId::of("a"), &echo).await {
            break reply;
        }
    };
    assert_eq!(reply, "a");
    let anybody = Network::call_at("shop", &cluster.nodes[0].address, &echo).await;
    assert_eq!(anybody.unwrap(), "usurper");
}

#[tokio::test]
async fn a_crowd_can_connect_before_anybody_is_accepted() {
    let listener = bind("127.0.0.1:0").await.unwrap();
    let connect = |_| TcpStream::connect(listener.local_addr().unwrap());
    let crowd = futures::future::try_join_all((0..500).map(connect));
    tokio::time::timeout(std::time::Duration::from_secs(60), crowd).await.unwrap().unwrap();
}
