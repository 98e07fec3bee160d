# Transport and object store

## Internal RPC

The research prototypes measured 3.5 to 10 us of CPU per saturated call for length-prefixed
protobuf on Asio, against 28 to 105 us for gRPC 1.51. Those prototypes had no TLS, timeouts or
pending-call table. We built the Asio design and did not measure gRPC again. [An epoll loop](event-loop.md)
later replaced Asio.

| Decision | Reason |
|---|---|
| Mutual TLS always, with no plaintext mode | One code path, and every figure includes its cost |
| Callbacks, no coroutines | g++ 12.2 miscompiles some `co_await` arguments |
| One timer per channel, not reset on success | Resetting a timer costs a system call per call |
| Writes are flushed by a posted task | Frames of one loop iteration share a TLS record and a system call |
| `TCP_USER_TIMEOUT` of 3 s | Otherwise retransmission backoff keeps a connection silent long after a partition heals |
| The channel never retries | Retries exist at one layer, under the gateway's budget |
| Method IDs are name hashes | Components add methods without a shared table |
| Peers ignore certificate validity periods | A wall-clock jump must not partition the cluster |

## Object store

Transfers use 16 MiB parts on 4 threads. Downloads wait for writeback after each part
(`sync_file_range`), so that gigabytes of dirty pages cannot delay a log replica's `fdatasync` on a
shared disk. This is a precaution: we did not measure the variant without it.

Before sizing the large import we measured distributed MinIO (4 machines of 4 cores, one parity
block) with curl from one 8-core client, 4 parallel 200 MiB objects: 260 MiB/s up and 150 to
195 MiB/s down. The local disk wrote 2.5 GB/s, so the network bounds imports and repair.
