//! The beginning of a connection, by which the connector learns its token.
//!
//! A managed server can seldom be given an authority to check our certificate with. So with TLS, the
//! database sends the token encrypted, as its user's name, and demands SCRAM with channel binding. It
//! sends its search only once the holder of the certificate has proved that it can decrypt that.

use anyhow::{Context, Result, ensure};
use bytes::BytesMut;
use pgwire::api::auth::sasl::scram::{ScramSecret, ScramServerAuth, gen_salted_password};
use pgwire::messages::Message;
use pgwire::messages::response::{ErrorResponse, ReadyForQuery, TransactionStatus};
use pgwire::messages::startup::{Authentication, ParameterStatus};
use snapdex_protocol::ServerCertificate;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::sleep;
use tokio_rustls::TlsAcceptor;
use tokio_util::either::Either;

use super::{RETRY_PAUSE, Socket, read_packet, read_text};
use crate::database::Connector;

const MAX_STARTUP_BYTES: usize = 1024;
const SSL_REQUEST: [u8; 4] = 80_877_103_u32.to_be_bytes();
const MECHANISM: &str = "SCRAM-SHA-256-PLUS";
const NO_BINDING: &str = "channel binding has failed: no proxy may end the connector's TLS, and its \
    certificate must be signed with ECDSA, with plain RSA, or with RSA-PSS and SHA-256";
/// A token is random, so stretching it would gain nothing.
const ITERATIONS: usize = 1;

#[derive(Clone)]
pub struct Tls {
    acceptor: TlsAcceptor,
    certificate: ServerCertificate,
}

impl Tls {
    pub fn new(certificate: ServerCertificate) -> Tls {
        Tls { acceptor: certificate.clone().into_acceptor(), certificate }
    }
}

/// Returns the socket, ready for the query, and the token.
pub async fn log_in(
    mut stream: TcpStream,
    tls: Option<Tls>,
    connector: &Connector,
) -> Result<(Socket, String)> {
    let mut socket;
    let out = &mut BytesMut::new();
    let token = match tls {
        None => {
            socket = BufReader::new(Either::Left(stream));
            ask_for_password(&mut socket).await?
        }
        Some(Tls { acceptor, certificate }) => {
            // Only this request is read, so nothing that was sent in the clear can pass for encrypted.
            ensure!(
                stream.read_u64().await?.to_be_bytes().ends_with(&SSL_REQUEST),
                "TLS is required"
            );
            stream.write_u8(b'S').await?;
            socket = BufReader::new(Either::Right(acceptor.accept(stream).await?));
            let certificate = pem::encode(&pem::Pem::new("CERTIFICATE", certificate.der()));
            let token = decrypt_user(&mut socket, connector).await?;
            exchange_proofs(&mut socket, &certificate, &token).await?.encode(out)?;
            token
        }
    };
    Authentication::Ok.encode(out)?;
    ParameterStatus::new("client_encoding".into(), "UTF8".into()).encode(out)?;
    ReadyForQuery::new(TransactionStatus::Idle).encode(out)?;
    socket.write_all_buf(out).await?;
    socket.flush().await?;
    Ok((socket, token))
}

async fn ask_for_password(socket: &mut Socket) -> Result<String> {
    while read_packet(socket, MAX_STARTUP_BYTES).await?.as_deref() == Some(&SSL_REQUEST) {
        socket.write_u8(b'N').await?;
    }
    send(socket, Authentication::CleartextPassword).await?;
    Ok(read_text(socket, b'p', MAX_STARTUP_BYTES).await?.unwrap_or_default())
}

async fn decrypt_user(socket: &mut Socket, connector: &Connector) -> Result<String> {
    let startup = read_packet(socket, MAX_STARTUP_BYTES).await?.unwrap_or_default();
    let mut words = startup.get(size_of::<u32>()..).unwrap_or_default().split(|&byte| byte == 0);
    let user = words
        .find(|word| word == b"user")
        .and_then(|_| words.next())
        .context("there is no user")?;
    let encrypted = hex::decode(user)?;
    loop {
        match connector.tenure() {
            Ok(tenure) => return Ok(String::from_utf8(tenure.token_key.decrypt(&encrypted)?)?),
            Err(_) => sleep(RETRY_PAUSE).await,
        }
    }
}

/// Returns our own proof, once the client has given its.
async fn exchange_proofs(
    socket: &mut Socket,
    certificate: &str,
    token: &str,
) -> Result<Authentication> {
    let mut scram = ScramServerAuth::new();
    scram.configure_certificate(certificate.as_bytes())?;
    scram.set_iterations(ITERATIONS);
    let salt = rand::random::<[u8; 16]>().to_vec();
    let salted_password = gen_salted_password(token, &salt, ITERATIONS)?;

    let response = challenge(socket, Authentication::SASL(vec![MECHANISM.into()])).await?;
    // The mechanism's name and a length come first.
    let first = response.get(MECHANISM.len() + 1 + size_of::<u32>()..).unwrap_or_default();
    let secret = ScramSecret::SaltedPassword { salt, salted_password };
    let (reply, scram) = scram.on_client_first_message_with_secret(first, secret)?;
    let last = challenge(socket, Authentication::SASLContinue(reply.into())).await?;
    let proof = scram.on_client_final_message(&last);
    if proof.is_err() {
        let fields = [(b'S', "FATAL".into()), (b'C', "28000".into()), (b'M', NO_BINDING.into())];
        send(socket, ErrorResponse::new(fields.into())).await?;
    }
    Ok(Authentication::SASLFinal(proof?.into()))
}

async fn challenge(socket: &mut Socket, message: Authentication) -> Result<Vec<u8>> {
    send(socket, message).await?;
    ensure!(socket.read_u8().await? == b'p', "an unexpected message");
    read_packet(socket, MAX_STARTUP_BYTES).await?.context("the response is too long")
}

async fn send(socket: &mut Socket, message: impl Message) -> Result<()> {
    let out = &mut BytesMut::new();
    message.encode(out)?;
    socket.write_all_buf(out).await?;
    Ok(socket.flush().await?)
}
