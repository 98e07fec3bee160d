# The signed host differed from the one that a proxy passed on

Release 0.4.0 signed the URL as typed. nginx with `Host $host` passes the name on in lowercase, without a final dot and without a
port, so `:80`, `:443` or a capital letter gave `SignatureDoesNotMatch`. libcurl removes `/./` from a path after the signature is
computed, with the same result. A review found the default port and the dot segment; the other forms follow from the same cause.

The `Host` header is now normalized before it is signed. The connection still uses the name as typed, since a final dot changes its lookup.
`.` segments leave the URL when it is parsed. `..` is refused: no listing ever worked with it, and resolving it could change the bucket.
Returning to libcurl's signer was rejected, because it cannot sign with the server's time.

Tests: `EquivalentHostsHaveOneSignature` and `PathHasNoDotSegments`. A proxy that drops a port other than the default breaks every S3 client.
