# S1: revocations that revoked nothing

Found by an independent model tester. With an outdated `tls/`, `node remove` and
`rotate-certificate` reported success and left the current certificate valid. A certificate that
0.1.0 had removed worked again when its name was reused. An empty replica obeyed `recover-log` from
a revoked certificate.

**Cause.** The cluster did not record which certificates are in use. 0.1.0 revoked nothing. An empty
disk has no revocation list, and one replica's consent forced a recovery.

**Fix.** The manifest records each member's serials, from `node add` and from heartbeats, and the
operator's from each rotation. The commands revoke those too. They fail if they know only revoked
serials, as they may after changes by an earlier release. `node add` revokes a leftover certificate
before it overwrites the file, and refuses a name that 0.1.0 removed if the file is missing. A
forced recovery needs the consent of a majority of the voters.

0.1.0 left no record of a removed log replica in the manifest, so its certificate is revoked only if
the file is present.

**Test.** Two tests in `test_operator_guards.py`, and
`LogScenarioTest.ForcedRecoverySkipsTermsThatSilentMemberMayHaveUsed`.

**Cost.** `recover-log` of an earlier release tells only the recovering replicas, which may be too
few. `node add` needs an available log before it writes the file.
