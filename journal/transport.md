# Which TLS transport

**Problem.** A coordinator holds two connections for each host and pays for every message: at 3,072 hosts, about 6,000 heartbeats and up to 34,000 bulk batches a second. The first ingest run cost a gateway about 60 µs a batch, and TLS was the suspect.

**Options.** `experiments/tls_transport/measure.py` times a server that reads 1 KB and replies with 60 bytes, over 2,000 connections in turn. One run each, on a shared 32-vCPU EPYC machine that was busy:

| Way | User µs | System µs | KiB a connection |
|---|---|---|---|
| No TLS | 1.0 | 9.7 | 2 |
| uvloop's TLS | 14.2 | 15.2 | 44 |
| Our own protocol over `ssl.MemoryBIO` | 12.5 | 16.8 | 35 |
| `ssl.SSLSocket` with `add_reader` | 10.7 | 14.3 | 31 |

**Wrong guess.** We expected a hand-made TLS layer to halve the cost. It saves a seventh at best, which is within the difference between two runs, and would make us own handshakes, partial writes and flow control. A first version of the experiment also showed it using a sixth of the memory; the later servers had inherited a heap that the earlier ones had grown.

**Choice.** uvloop's TLS. The saving has to come from fewer messages (see [ingest](ingest.md)).

**Other choices.**

- Identity is a URI in the certificate, and a greeting repeats it. The same code then runs on loopback with no certificates, and a version mismatch gets a sentence instead of a decoding error.
- Sending drops when the peer is not reading. Every core already resends, and a queue for a frozen peer would have been the one unbounded thing in the process.
- A handshake costs the server over a millisecond, nearly all inside OpenSSL 3.0, so a restarted coordinator spends some seconds greeting 3,072 hosts. That is why the handshake limit is 60 s while the TCP connect limit is 3 s.

## The rules in 0.4.0

The [manual](../docs/security.md) gives what a user needs. These are the details that it leaves out.

A connection that breaks a size limit, or sends a malformed or forbidden message, is closed.

| Limit | From a host | Between coordinators |
|---|---|---|
| A frame | 4 MiB | 256 MiB |
| A batch, unpacked | 16 MiB | 16 MiB |
| Each second, before reading pauses | 2,000 frames or 16 MiB | 100,000 frames or 1 GiB |
| Queued for a peer that does not read | 256 KiB | 16 MiB |
| Connections to one port | 4 | 16 |

The first frame may hold 1 KiB. The handshake and the greeting may take 60 s each.
