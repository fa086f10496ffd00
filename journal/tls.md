# TLS from one secret

Clients' keys and rows crossed the network in clear text. Members used a handshake and a record format of our own, whose keys came from the secret alone, so whoever learnt the secret could read recorded traffic.
Replacing the secret meant stopping the cluster. Members were to go on needing nothing but the secret.

## Between members

| option | verdict |
|---|---|
| TLS with a pre-shared key | It fits best, but rustls 0.23 has no external ones. |
| An authority and certificates derived from the secret | Not built. It needs an X.509 writer in the extension, and certificates have dates, where our clocks may be wrong. |
| Anonymous TLS, and then an HMAC of its exporter | Not built. It keeps an authentication protocol of our own. |
| One Ed25519 key derived from the secret, as a raw public key on both sides | Chosen. OpenSSL 3.6's `s_client` interoperates with it. |

One thing is lost. A callee used to send nothing derived from the secret until its caller had proved it. Now a caller that guesses the fingerprint gets the public key. A caller always gave such a value to whatever answered it, so the secret had to be random already.

Senders on other threads write straight to an idle socket, which saves a wake-up for each search. `tokio-rustls` cannot do that, so it makes only the handshake, and the session is then shared under a lock that is never held during a system call.

The provider is `ring`, although rustls now marks it as lacking post-quantum key exchange. It was in both builds already, and takes all its randomness from `getrandom`, which the simulation replaces, so a seed still replays to the byte. `aws-lc-rs` was not tried: it has sources of entropy of its own.

Two guesses were wrong:

- The caller was to choose its key on seeing the callee's. But rustls asks for a client's key when the certificate request arrives, which is earlier. The callee now names its choice in that request.
- We took X25519 to be the default. A profile of four seeds showed 13% of the simulation's CPU in `bn_mul_mont`, because the provider lists P-384 first.

## Replacing the secret

Several lines in one file would be ambiguous, since `base64` wraps a long secret. With a second file that is only accepted, and never offered, a change takes three passes over the hosts. Choosing among the secrets in the handshake makes it two.
Files are polled, because Kubernetes sends no signal. Connections that were made with a retired secret are closed, or a thief's would outlive the change.

## Names

The lookup used to be inside each attempt's one second, and attempts are 50 ms apart. That one design caused three faults: a slow resolver never finished, a silent first address used up the second, and a missing name was looked up 39 times per second.
A longer timeout would have delayed noticing a dead peer. So the lookup now outlives the attempt, and its answer is shared.

## What it costs

`bench/run slice --rows 2000000 --hold-seconds 30 --rate 1500 --parts quiet`, without and with `--secure`. The machine's load was about 200, so no peak could be found, and each pair ran side by side to share the noise. The figures are the nodes' milliseconds of CPU per search.

| seed | with writes | without writes | flat out, for 2.5 s | p99 with writes, ms |
|---|---|---|---|---|
| 1 | 0.901, 0.917 | 0.614, 0.612 | 0.320, 0.316 | 493, 3,252 |
| 2 | 1.233, 1.230 | 0.765, 0.776 | 0.176, 0.191 | 115, 107 |
| 3 | 1.112, 1.108 | 0.661, 0.673 | 0.210, 0.221 | 145, 139 |

So clients' TLS adds up to 16 µs to a search: under 2% at this rate, but up to 9% of the cheapest searches. In the worst p99 the driver itself was 2 s late. Members used TLS in all six runs, and that was not compared with the old cipher.
