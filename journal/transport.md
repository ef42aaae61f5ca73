# Calls between nodes: three libraries, and then none
Status: current for its frames and TLS. Its connection for each call is replaced by [shared-connections](shared-connections.md).

This is the first design, with a connection for each call. [shared-connections.md](shared-connections.md) says why the
calls now share one. The frames, the reasons against the libraries and the TLS key still stand.

## The problem

A dashboard makes about 6 calls with replies of up to a few megabytes. Sent as 20 panels it makes about 70 small ones.
We wanted a library, few copies, and prompt cancellation.

## The options

`experiments/rpc`: one caller, a 50-byte request, loopback, 4 threads, on a busy 32-core machine. The figures are CPU
microseconds a call for both sides, the median of three runs.

| Reply | gRPC 1.85 | dRPC 1.1 | net/http 1.1 | Our frames | Our frames, TLS | Bare length and bytes |
|---|---|---|---|---|---|---|
| 50 B | 161 | 84 | 75 | 20 | 22 | 18 |
| 64 KiB | 258 | 165 | 208 | 35 | 94 | 40 |
| 2 MiB | 3,583 | 3,378 | 1,983 | 770 | 3,285 | 950 |
| 100 MiB | 146,070 | 122,171 | 81,773 | 104,514 | 207,883 | 77,442 |

Our frames were measured ten minutes after the others. The bare floor then came to 18, 41, 1,046 and 78,384. The 100 MiB
row has about ten calls a run, and is mostly page faults.

- **dRPC** was the plan. Its source showed one call at a time on a connection, as in HTTP/1.1, but with two copies to send
  and three to receive.
- **net/http** reads a reply straight into its buffer, and brings a pool, TLS and cancellation. We built it first, and it was
  the best library for large replies. It is in the commit "Compare net/http, dRPC and gRPC for calls between nodes".
- **Our frames** (chosen). A profile put 30% of a 20-panel dashboard in calls, and the cost was waking threads: net/http
  passes each call through a write loop, a read loop and a background read. Now the caller writes and reads, and the
  goroutine that reads a request answers it.

CPU-seconds for 200 series over an hour on 6 nodes, in three alternating pairs. The change also reuses reply buffers.

| | net/http | Our frames |
|---|---|---|
| one request | 0.0375, 0.0420, 0.0394 | 0.0368, 0.0383, 0.0317 |
| 20 panels | 0.0893, 0.0812, 0.0786 | 0.0791, 0.0661, 0.0692 |

That is 10% and 14%, for plumbing that we now own. We had guessed that the libraries would cost 15 to 30 µs a call.

## What the library had been doing for us

- *Noticing a caller that left* takes a goroutine in a read, which is the cost we removed. One shared 10 ms timer now starts
  that read only for calls that are still running.
- *Noticing a dead idle connection.* A call runs at most once, so it cannot be retried after it is sent. One non-blocking read
  before each call finds a peer that has restarted.

## What failed under faults

With 2 of 5 nodes killed and 100 writes a second, the survivors opened 3,000 connections a second. Behind a slow relay
they never recovered, since each caller hung up before its handshake ended. Now a node has at most 8 dials to a peer, a
dial outlives its caller, and a failure answers for 25 ms. That took a survivor only from 1.28 cores to 1.06. The larger
part was thousands of calls each looking for a leader; taking turns brought it to 0.63, with the live groups' writes.

## TLS

One Ed25519 key is derived from the cluster secret, so there is no authority to run and no certificate to expire. The price is
that nodes cannot be told apart or revoked. A dashboard cost 0.0362, 0.0353 and 0.0375 CPU-s without it, and 0.0418, 0.0396
and 0.0422 with it.
