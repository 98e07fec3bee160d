# Assumptions about S3, files, io_uring, OpenSSL and HTTP

A model that did not write the code compared it with the sources below. "Excerpt" means that the
passage was read as quoted in SDK comments or other public source files, not in the whole document.
Nothing was run against Amazon's S3: the tests use MinIO and a scripted mock server.

## S3 and libcurl

Each row with a test in `src/io/store/s3_errors_test.cc` and a change failed before that change.

| Assumption | Source | Result |
|---|---|---|
| A 200 response to CompleteMultipartUpload can hold an error | S3 API reference, excerpt | Held. But any XML document passed as success, even an HTML page. Now requires the result element |
| A transfer below 1 KiB/s for 20 s has stalled | The same excerpt; `curl.h` on the low speed limit | Wrong: a completion can send only white space for minutes. It now gets 600 s, with TCP keepalive for dead peers. Not tested, because the test would take over 20 s |
| Listings are sorted | ListObjectsV2 reference, excerpt | Only for general purpose buckets. The import searches listings by bisection, so the client now sorts |
| A completion can be sent twice | The NoSuchUpload message, in Alibaba Cloud's OSS help | Not if the first succeeded. The error was permanent and would end `kestrel import`. Now transient |
| Only 429, 5xx and RequestTimeout are transient | None opened | Added 408, 409, IncompleteBody and XAmzContentSHA256Mismatch |
| A range request gets 206 | None opened | A 200 with the whole object was reported as corruption. Now sliced |
| A truncated listing has a token | None opened | Without one the client looped forever and grew. Now an error |

Not checked: signing with a wrong wall clock, and temporary credentials, which are not supported.

## Files

| Assumption | Source | Result |
|---|---|---|
| `fdatasync` covers a change of size | fsync(2) | Held |
| A new name needs a sync of its directory | fsync(2) | Done for log segments, snapshots and renames. `create_directories_durably` skipped it for a directory that another thread or a crashed process had just created. Fixed, without a test |
| `sync_file_range` gives no durability and reports write errors | sync_file_range(2) | Held: its result is checked, and `fdatasync` follows |
| A sync can fail with ENOSPC | fsync(2) | Held: the log does not retry a failed sync of its entries |
| `F_SETFL` can set `O_DIRECT` | fcntl(2) | Held |
| ENOENT means that an object is missing | None opened | Not when the store's root is gone; see [code-audit.md](code-audit.md) |

## io_uring

No mismatch. Sources: io_uring_setup(2), io_uring_enter(2), io_uring_submit_and_wait(3).

- `SINGLE_ISSUER` and `DEFER_TASKRUN` need one thread to create, submit and wait. Rings are
  thread-local.
- EINTR and EAGAIN are retried. EBUSY and EBADR need a completion queue overflow, which cannot
  happen: a batch is at most the ring's size, and is reaped before the next.
- A failed or short read is repeated with `pread`.

## OpenSSL and TCP

No mismatch. Sources: SSL_get_error(3), SSL_set_shutdown(3), `x509_vfy.h`, Asio's `engine.ipp`, tcp(7).

- The handshake thread clears the error queue before `SSL_accept`, and reads it on the same thread.
- Asio replaces the BIO of an established session with its own pair.
- Sending close_notify without waiting for the peer's is allowed.
- `X509_V_FLAG_NO_CHECK_TIME` means that certificates between nodes never expire. That is deliberate.
- `TCP_USER_TIMEOUT` also closes a connection whose paused peer has a zero window. Channels reconnect.

## HTTP

| Requirement | Source | Result |
|---|---|---|
| A request whose last transfer coding is not chunked gets 400 | RFC 9112 section 6.3, excerpt; Beast's `basic_parser.ipp` | Beast ignores the header, so the body was parsed as the next request. Fixed, with a test |
| A server accepts an absolute target | RFC 9112 section 3.2.2, excerpt | It was routed as a path. Fixed, with a test |

Left unchanged: responses have no `Date`, a request without `Host` is accepted, and `Allow` omits HEAD.
