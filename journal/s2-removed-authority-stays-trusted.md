# S2: an authority that was removed from `store.ca_file` stayed trusted

## Symptom

Found by an independent model tester. After the file was replaced, the untrusted server still received
signed requests on new connections.

## Cause

libcurl resumed TLS sessions, which verifies no certificate.

## Fix

The session cache is off, for every source of authorities. Each new connection costs a full handshake.

## Test

`test_each_connection_verifies_the_certificate_and_uses_http_1`.
