//! The transport, over real sockets.

use std::iter::zip;
use std::time::Duration;

use futures::FutureExt;
use serde::{Deserialize, Serialize};
use snapdex_protocol::{
    CallError, Channel, Cluster, Flow, Member, MemberId, Message, Network, Router, Secret, bind,
    requests,
};
use snapdex_runtime::memory::MemoryBudget;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinHandle;
use tokio::time::sleep;

#[derive(Serialize, Deserialize)]
struct Echo(String);
#[derive(Serialize, Deserialize)]
struct Count(Vec<String>);
#[derive(Serialize, Deserialize)]
struct Unserved;
#[derive(Serialize, Deserialize)]
struct TestMessage(u32);

requests! {
    Echo = 1 => String;
    Unserved = 2 => ();
    Count = 4 => usize;
}

impl Message for TestMessage {
    const METHOD: u16 = 3;
}

/// A record's content is followed by its type and its tag.
const RECORD_TRAILER_BYTES: usize = 17;

async fn listen() -> (TcpListener, Cluster) {
    let listener = bind("127.0.0.1:0").await.unwrap();
    let member = Member { name: "a".into(), address: listener.local_addr().unwrap().to_string() };
    (
        listener,
        Cluster {
            name: "shop".into(),
            secret: [7; 32].into(),
            identity: Default::default(),
            nodes: vec![member],
            stores: vec![],
        },
    )
}

fn echoing() -> Router {
    Router::default().request(|Echo(text)| async { text })
}

async fn echo(network: &Network, text: &str) -> Result<String, String> {
    network.call(MemberId::of("a"), &Echo(text.into())).await.map_err(|error| error.to_string())
}

async fn read(stream: &mut TcpStream, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    stream.read_exact(&mut bytes).await.unwrap();
    bytes
}

async fn read_record(stream: &mut TcpStream) -> Vec<u8> {
    let header = read(stream, 5).await;
    let content = read(stream, u16::from_be_bytes([header[3], header[4]]).into()).await;
    [header, content].concat()
}

/// Carries a handshake between two members, and returns what the caller and the callee sent.
async fn pass_on_handshake(caller: &mut TcpStream, callee: &mut TcpStream) -> [Vec<u8>; 2] {
    /// No record of TLS's own handshake has the size of the one that holds a greeting.
    const GREETING_RECORD_BYTES: usize = 69;
    let mut sent = [Vec::new(), Vec::new()];
    let mut has_greeted = [false; 2];
    let ends = [caller, callee];
    while has_greeted != [true; 2] {
        let [mut callers, mut callees] = [[0]; 2];
        let from = tokio::select! {
            _ = ends[0].peek(&mut callers), if !has_greeted[0] => 0,
            _ = ends[1].peek(&mut callees), if !has_greeted[1] => 1,
        };
        let record = read_record(ends[from]).await;
        ends[1 - from].write_all(&record).await.unwrap();
        has_greeted[from] = record.len() == GREETING_RECORD_BYTES;
        sent[from].extend(record);
    }
    sent
}

async fn send_last(mut stream: TcpStream, bytes: &[u8]) {
    stream.write_all(bytes).await.unwrap();
    stream.shutdown().await.unwrap();
    let _ = stream.read_to_end(&mut Vec::new()).await;
}

/// Echoes, and reports each text that it is sent.
fn reporting() -> (Router, mpsc::UnboundedReceiver<String>) {
    let (taken, served) = mpsc::unbounded_channel();
    let router = Router::default().request(move |Echo(text)| {
        taken.send(text.clone()).unwrap();
        async { text }
    });
    (router, served)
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
async fn a_small_request_passes_large_ones_unless_it_is_of_their_flow() {
    let (listener, cluster) = listen().await;
    let (router, mut served) = reporting();
    tokio::spawn(router.serve(listener, &cluster));
    let peer = Network::new(&cluster).peer(MemberId::of("a")).unwrap();
    let large = |letter: &str| Echo(letter.repeat(4 << 20));
    let requests = [
        (Some(Flow(1)), large("a")),
        (Some(Flow(1)), large("b")),
        (Some(Flow(1)), Echo("c".into())),
        (None, large("d")),
        (Some(Flow(2)), Echo("e".into())),
        (None, Echo("f".into())),
    ];
    futures::future::join_all(requests.iter().map(|(flow, it)| peer.call_in(*flow, it))).await;
    let order = std::iter::from_fn(|| served.try_recv().ok()?.pop());
    assert_eq!(String::from_iter(order), "efadbc");
}

/// The handshake and the answer each take just over half of the limit.
#[tokio::test]
async fn a_call_by_address_has_its_limit_for_each_round_trip() {
    const LIMIT: Duration = Duration::from_secs(6);
    const DELAY: Duration = Duration::from_millis(3100);
    let (listener, cluster) = listen().await;
    let (proxy, distant) = listen().await;
    let router = Router::default().request(|Echo(text)| sleep(DELAY).map(|()| text));
    tokio::spawn(router.serve(listener, &cluster));
    let calling = async {
        let address = &distant.nodes[0].address;
        Network::call_as_client_within(&distant, address, None, &Echo("far".into()), LIMIT).await
    };
    let carrying = async {
        let (mut caller, _) = proxy.accept().await.unwrap();
        sleep(DELAY).await;
        let mut callee = TcpStream::connect(&cluster.nodes[0].address).await.unwrap();
        tokio::io::copy_bidirectional(&mut caller, &mut callee).await
    };
    assert_eq!(tokio::join!(calling, carrying).0.unwrap(), "far");
}

#[tokio::test]
async fn strangers_and_garbage_are_turned_away() {
    let (listener, cluster) = listen().await;
    tokio::spawn(echoing().serve(listener, &cluster));

    let foreign = Network::new(&Cluster { name: "bank".into(), ..cluster.clone() });
    assert!(echo(&foreign, "hello").await.unwrap_err().contains("another cluster"));

    let address = &cluster.nodes[0].address;
    let mut greeted = Network::connect_at(&cluster, address, None).await.unwrap();
    greeted.write_all(&[0xff; 100]).await.unwrap();
    let _ = greeted.read_to_end(&mut Vec::new()).await;
    let mut stranger = TcpStream::connect(address).await.unwrap();
    stranger.write_all(&[0xff; 100]).await.unwrap();
    let _ = stranger.read_to_end(&mut Vec::new()).await;
    assert_eq!(echo(&Network::new(&cluster), "hello").await.unwrap(), "hello");
}

#[tokio::test]
async fn every_channel_needs_the_secret() {
    let (listener, cluster) = listen().await;
    tokio::spawn(echoing().serve(listener, &cluster));
    let impostor = Cluster { secret: [8; 32].into(), ..cluster.clone() };
    for channel in [Channel::Control, Channel::Search] {
        let refusal = echo(&Network::new(&impostor).on(channel), "hello").await.unwrap_err();
        assert!(refusal.contains("the same secret"), "{refusal}");
        assert_eq!(echo(&Network::new(&cluster).on(channel), "hello").await.unwrap(), "hello");
    }
    assert!(Network::connect_at(&impostor, &cluster.nodes[0].address, None).await.is_err());
}

#[tokio::test]
async fn a_recorded_connection_cannot_be_replayed() {
    let (listener, cluster) = listen().await;
    let (router, mut served) = reporting();
    tokio::spawn(router.serve(listener, &cluster));
    let (tap, tapped) = listen().await;
    let connect = async || TcpStream::connect(&cluster.nodes[0].address).await.unwrap();
    let request = Echo("once".into());
    let call_the_tap = || Network::call_at(&cluster, &tapped.nodes[0].address, &request);
    let (_, (callers, callees)) = tokio::join!(call_the_tap(), async {
        let mut caller = tap.accept().await.unwrap().0;
        let mut callee = connect().await;
        let [callers, callees] = pass_on_handshake(&mut caller, &mut callee).await;
        let request = read_record(&mut caller).await;
        send_last(callee, &request).await;
        ([callers, request].concat(), callees)
    });
    assert_eq!(served.try_recv().unwrap(), "once");

    send_last(connect().await, &callers).await;
    assert!(served.try_recv().is_err());
    for recorded in [callers, callees] {
        let answer = async { send_last(tap.accept().await.unwrap().0, &recorded).await };
        let greet =
            async { Network::connect_at(&cluster, &tapped.nodes[0].address, None).await.is_ok() };
        assert!(!tokio::join!(greet, answer).0);
    }
}

#[tokio::test]
async fn a_caller_is_not_fooled_by_its_own_words() {
    let (mirror, cluster) = listen().await;
    tokio::spawn(async move {
        let (mut said, mut heard) = mirror.accept().await.unwrap().0.into_split();
        tokio::io::copy(&mut said, &mut heard).await
    });
    assert!(Network::connect_at(&cluster, &cluster.nodes[0].address, None).await.is_err());
}

#[tokio::test]
async fn a_replaced_secret_opens_nothing_and_its_connections_end() {
    let dir = tempfile::tempdir().unwrap();
    let [file, next] = ["secret", "secret.next"].map(|name| dir.path().join(name));
    let (listener, cluster) = listen().await;
    let with = |secret| Cluster { secret, ..cluster.clone() };
    let old = Network::new(&with(Secret::create(&file).unwrap()));
    tokio::spawn(echoing().serve(listener, &with(Secret::read(&file).unwrap())));
    echo(&old, "hello").await.unwrap();

    let new = Network::new(&with(Secret::create(&next).unwrap()));
    let replace = async {
        while echo(&new, "hello").await.is_err() {}
        echo(&old, "hello").await.unwrap();
        std::fs::rename(next, file).unwrap();
        while !echo(&old, "hello").await.is_err_and(|it| it.contains("the same secret")) {
            echo(&new, "hello").await.unwrap();
        }
    };
    tokio::time::timeout(Duration::from_secs(60), replace).await.unwrap();
}

/// A member calls an address that a stranger holds, and the stranger passes the handshake on to the
/// real callee. Returns the call, and the stranger's connections to the caller and to the callee.
async fn intercept(
    callee: &Cluster,
    text: &'static str,
) -> (JoinHandle<Result<String, String>>, TcpStream, TcpStream) {
    let (tap, tapped) = listen().await;
    let call = tokio::spawn(async move { echo(&Network::new(&tapped), text).await });
    let mut caller = tap.accept().await.unwrap().0;
    let mut callee = TcpStream::connect(&callee.nodes[0].address).await.unwrap();
    pass_on_handshake(&mut caller, &mut callee).await;
    (call, caller, callee)
}

#[tokio::test]
async fn a_stranger_who_passes_a_handshake_on_cannot_speak_on_the_connection() {
    let (listener, cluster) = listen().await;
    let (router, mut served) = reporting();
    tokio::spawn(router.serve(listener, &cluster));

    // The stranger repeats a request.
    let (_, mut caller, mut callee) = intercept(&cluster, "once").await;
    let recorded = read_record(&mut caller).await;
    callee.write_all(&recorded).await.unwrap();
    assert_eq!(served.recv().await.unwrap(), "once");
    send_last(callee, &recorded).await;
    assert!(served.try_recv().is_err());

    // It sends a request from another connection, and then one that it has changed.
    let (_, _caller, callee) = intercept(&cluster, "once").await;
    send_last(callee, &recorded).await;
    let (_, mut caller, callee) = intercept(&cluster, "keep").await;
    let mut request = read_record(&mut caller).await;
    // Under a stream cipher with no tag, this would turn one word into the other.
    let word = request.len() - "keep".len() - RECORD_TRAILER_BYTES;
    for (byte, (old, new)) in zip(&mut request[word..], zip(b"keep", b"drop")) {
        *byte ^= old ^ new;
    }
    send_last(callee, &request).await;
    assert!(served.try_recv().is_err());

    // It answers the caller with the caller's own frame.
    let (call, mut caller, _callee) = intercept(&cluster, "hello").await;
    let request = read_record(&mut caller).await;
    caller.write_all(&request).await.unwrap();
    assert!(call.await.unwrap().unwrap_err().contains("damaged or forged"));
}

#[tokio::test]
async fn a_stranger_who_passes_a_connection_on_cannot_read_it() {
    let (listener, cluster) = listen().await;
    tokio::spawn(echoing().serve(listener, &cluster));
    let secret = "top secret";
    let (call, mut caller, mut callee) = intercept(&cluster, secret).await;
    let request = read_record(&mut caller).await;
    callee.write_all(&request).await.unwrap();
    let reply = read_record(&mut callee).await;
    caller.write_all(&reply).await.unwrap();
    for frame in [request, reply] {
        assert!(!String::from_utf8_lossy(&frame).contains(secret));
    }
    // A heartbeat may have come first, so the rest is passed on too.
    tokio::spawn(async move { tokio::io::copy_bidirectional(&mut caller, &mut callee).await });
    assert!(call.await.unwrap().is_ok());
}

/// Whoever holds an address can pass such a caller's connection on to any member.
#[tokio::test]
async fn a_caller_that_names_no_callee_is_served_only_what_is_allowed_by_address() {
    let (listener, cluster) = listen().await;
    let router = Router::of(MemberId::of("a")).allow_by_address::<Echo>();
    let router = router.request(async |Echo(text)| text).request(async |Count(texts)| texts.len());
    tokio::spawn(router.serve(listener, &cluster));
    let address = &cluster.nodes[0].address;
    assert!(Network::call_at(&cluster, address, &Echo("hello".into())).await.is_ok());
    assert!(Network::call_at(&cluster, address, &Count(vec![])).await.is_err());
    assert!(Network::new(&cluster).call(MemberId::of("a"), &Count(vec![])).await.is_ok());
}

#[tokio::test]
async fn a_small_frame_cannot_be_decoded_into_a_huge_request() {
    let (listener, cluster) = listen().await;
    let counting = Router::default().request(async |Count(texts)| texts.len());
    tokio::spawn(counting.serve(listener, &cluster));
    let network = Network::new(&cluster);
    let count = async |texts| network.call(MemberId::of("a"), &Count(texts)).await;
    let refusal = count(vec![String::new(); 5 << 20]).await.unwrap_err();
    assert!(refusal.to_string().contains("cannot read the request"), "{refusal}");
    assert_eq!(count(vec!["x".repeat(1 << 10); 10_000]).await.unwrap(), 10_000);
}

#[tokio::test]
async fn a_silent_peer_fails_its_calls_and_is_reached_again() {
    let (listener, cluster) = listen().await;
    let network = Network::new(&cluster);
    let greet_and_freeze = async {
        let (mut stream, _) = listener.accept().await.unwrap();
        let (real, elsewhere) = listen().await;
        tokio::spawn(echoing().serve(real, &cluster));
        let mut real = TcpStream::connect(&elsewhere.nodes[0].address).await.unwrap();
        pass_on_handshake(&mut stream, &mut real).await;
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
        tokio::time::sleep(Duration::from_secs(3)).await;
        text
    };
    tokio::spawn(Router::default().request(slowly).serve(listener, &cluster));
    assert_eq!(echo(&Network::new(&cluster), "hello").await.unwrap(), "hello");
}

#[tokio::test]
async fn a_peer_is_found_at_its_new_address_though_another_has_the_old() {
    let ((old, cluster), (new, moved)) = (listen().await, listen().await);
    let answering = |name: &'static str| {
        let router = Router::of(MemberId::of(name)).allow_by_address::<Echo>();
        router.request(move |Echo(_)| async move { name.into() })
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
    let anybody = Network::call_at(&cluster, &cluster.nodes[0].address, &echo).await;
    assert_eq!(anybody.unwrap(), "usurper");
}

#[tokio::test]
async fn a_crowd_can_connect_before_anybody_is_accepted() {
    let listener = bind("127.0.0.1:0").await.unwrap();
    let connect = |_| TcpStream::connect(listener.local_addr().unwrap());
    let crowd = futures::future::try_join_all((0..500).map(connect));
    tokio::time::timeout(Duration::from_secs(60), crowd).await.unwrap().unwrap();
}

#[tokio::test]
async fn a_caller_learns_that_its_reply_was_too_large() {
    let (listener, cluster) = listen().await;
    let router = Router::default().request(|Echo(text)| async move { text.repeat(1 << 18) });
    tokio::spawn(router.serve(listener, &cluster));
    let network = Network::new(&cluster);

    let reply = network.call(MemberId::of("a"), &Echo("x".repeat(1024))).await;
    assert!(reply.map(drop).unwrap_err().is_reply_too_large());
    assert!(!network.call(MemberId::of("a"), &Unserved).await.unwrap_err().is_reply_too_large());
}

/// The replies are all made before any is written, and are twice what an outbox holds.
async fn call_for_large_replies(router: Router) -> Vec<Result<String, CallError>> {
    let (listener, cluster) = listen().await;
    let router = router.request(|Echo(text)| async move { text.repeat(16 << 20) });
    tokio::spawn(router.serve(listener, &cluster));
    let network = Network::new(&cluster).on(Channel::Search);
    let call = async |_| network.call(MemberId::of("a"), &Echo("x".into())).await;
    futures::future::join_all((0..8).map(call)).await
}

#[tokio::test]
async fn large_replies_wait_their_turn() {
    for reply in call_for_large_replies(Router::default()).await {
        assert_eq!(reply.unwrap().len(), 16 << 20);
    }
}

#[tokio::test]
async fn a_reply_that_has_no_memory_to_wait_in_fails_only_its_own_call() {
    let router = Router::default().with_reply_memory(MemoryBudget::new(0));
    let replies = call_for_large_replies(router).await;
    let errors: Vec<_> = replies.into_iter().filter_map(Result::err).collect();
    assert!((1..=4).contains(&errors.len()), "{errors:?}");
    assert!(errors.iter().all(|error| error.overload().is_some()), "{errors:?}");
}

#[tokio::test]
async fn a_cancellable_request_stops_when_its_caller_gives_up_or_its_connection_ends() {
    let (listener, cluster) = listen().await;
    let (began, mut requests) = mpsc::unbounded_channel();
    let router = Router::default().cancellable::<Echo>().request(move |Echo(_)| {
        let (running, stopped) = oneshot::channel::<()>();
        began.send(stopped).unwrap();
        async move {
            let _running = running;
            std::future::pending().await
        }
    });
    let serving = tokio::spawn(router.serve(listener, &cluster));
    let network = Network::new(&cluster).on(Channel::Search);
    let expect_stop = async |stopped: oneshot::Receiver<()>| {
        tokio::time::timeout(Duration::from_secs(60), stopped).await.unwrap().unwrap_err()
    };

    // The request and its cancellation are sent together.
    assert!(echo(&network, "given up").now_or_never().is_none());
    expect_stop(requests.recv().await.unwrap()).await;

    let (reply, _) = tokio::join!(echo(&network, "cut off"), async {
        let stopped = requests.recv().await.unwrap();
        serving.abort();
        expect_stop(stopped).await
    });
    assert!(reply.is_err());
}
