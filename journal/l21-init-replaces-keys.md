# L21: `kestrel init` replaced another cluster's keys

Found by an independent model tester, on real processes.

**Symptom.** After `cluster.toml` was renamed, `init` in its directory replaced the authority's key and the
admin key.

**Cause.** Only `cluster.toml` was checked.

**Fix.** An existing `admin.key` or `tls/ca.key` is refused too.

**Test.** `ProvisioningTest.KeysOfAnotherClusterAreNotReplaced`.

**Cost.** After an interrupted `init`, the operator must delete the file that the error names.

**Other keys**, a lead of another independent model tester. `init` and `node add` replaced any `tls/NAME.key`, such as a
gateway's HTTPS key. `init` now refuses every file that it would write. `node add` replaces only files with a certificate
of that name, which a removal leaves. Test: `ForeignKeyWithTheNameOfANewNodeIsNotReplaced`.

That check first refused the key of a removed node whose certificate file was missing. A name that the manifest lists as removed
now owns its files (`test_removal_revokes_the_certificate_on_every_server_permanently`).
