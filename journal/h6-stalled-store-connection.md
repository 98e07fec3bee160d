# H6: retries reused a stalled HTTP/2 connection to the store

## Symptom

Found by an independent model tester. Handoffs stopped behind a load balancer whose open connections
hung, although new ones worked.

## Cause

On a timeout, libcurl closes only the stream of a multiplexed connection.

## Fix

The client uses HTTP/1.1. Each handle already had its own connection, so nothing was multiplexed.

## Test

`test_each_connection_verifies_the_certificate_and_uses_http_1` checks the negotiated protocol.
