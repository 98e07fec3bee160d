# Cluster tests under sanitizers, the late fixes of 0.5.0, and a review of changed tests

A [heap overflow](v-finished-read-waits-for-slot.md) in the gateway needed overload, and CI runs only the main job under a sanitizer. All runs below were on 8 shared cores at a load average of 75 to 340.

## Sanitizers

`tests.faults.overload_campaign` is new. **Control:** under ASan on f37f37c9, which has that overflow, it crashed both gateways within its two minutes, and its prototype crashed three times in 100 s.
Of the existing tests below, none reported the overflow on that binary.

| Run | Commit | Reports |
|---|---|---|
| ASan with UBSan: 161 tests of overload, gray failures, draining, peer repair, erasure, retention, backups, site loss, appends, `keep_unchanged` and attributes | f37f37c9 | None |
| ASan: the overload campaign, seed 0 | e2cb605c | None |
| ASan: the fault campaign, seed 41, until its first clock step | f37f37c9 | None |
| ASan: the operations campaign, seed 42, with appends, a backup, evictions, a store outage and 49 faults, without its final restores | e2cb605c | None |
| TSan: the overload campaign, seed 2, for 60 s, and 7 tests of `keep_unchanged` and erased products | e2cb605c | None |
| TSan: the campaign's prototype with 120 connections, and 15 tests of gray failures, draining, expiry, attributes and erasure | 0f0f95d9 | None |

Three of the repository's tests failed under ASan without a report: a port in use, a 401 and a gateway's exit. All may be port collisions, and they passed when repeated. Under TSan, the campaign of gray failures and one race of an erasure failed without a report. A timeout of the whole run
lost their tracebacks; the second passed when repeated.

**A false `lost_write`.** The operations campaign reported a backup at position 100000132802, below the required 100000286931. A restore showed that it was at 100000290476.
The backup took 28 s and so logged its progress, whose position the harness read instead of the result's. The pattern now matches only the final line.

**Blind spots.** A node did not start under both ASan and libfaketime, so clock steps cannot run. The coordinator allocates its reads from a pool, which hides a use after free from ASan.
The known overflow was visible only because it wrote beyond `end()`. Protobuf, Abseil and OpenSSL are not instrumented.

I also read the coordinator, the tiers' attempts, the HTTP connection's cancellation and eviction, the reach monitor, the read queue, its workers and the fibers for references that outlive their objects, and found none.

## The fixes

| Fix | Tried | Result |
|---|---|---|
| `keep_unchanged` reads the exact vector (09880517) | In each PUT, one image differs by the smallest float16 step, and exactly it must be replaced. After an import, deletions, eviction, rebuild, splits, restarts with and without disks, an append, during and after an erasure, and after a restore, with and without log expiry. Also during repeated rebuilds, handoffs and restarts | Held. The commit before the fix fails the same test |
| | A store directory that is missing or empty | 503, and no change |
| | A rolling upgrade from 0.4.0, gateways first | 409 until the last node, then correct |
| | The stored clusters of each release | Held from 0.2.0. A cold file of 0.1.0 has 10-bit vectors, so an unchanged image is uploaded again until the automatic rebuild, as before the fix. Now documented |
| A merchant's erasure names its products (bde3dcc3) | Products shared with suspended, restricted, delisted and cold images; three lists of 1,000 IDs; later uploads and changes, then another erasure and restarts; a versioned change before another merchant's older PUT; 12,000 concurrent uploads through two leader changes | Nothing of another merchant was lost |
| | Another merchant's rows for an erased product, in a running append, a later one, and `--as-uploads --overwrite` | **Skipped and counted, for good.** Without a declared attribute they are imported. The manual said only that imports skip "those products". It now names the other merchant and the way out, and a test holds that. A stored erasure does not say which of its products the gateway added, so a narrower rule needs a new field |
| An append skips removed images (f6d94c03) | 32 random rounds of deletions before and after `--base-position`, with rebuilds, handoffs and restarts; an append repeated after a restore from before it; three shards of an append that skips every row | No valid row was skipped |
| Early hedges (61125d2f) and the zone return (b7c5d042) | Read, and run in the overload campaign | No find. I measured no latency |

## Changed tests

This covers every test, checker, model and harness file with removed lines from 0364ae9e to 95ee2359. Of the files that only gained lines, one changes what is checked, and it is listed too.

| File | Verdict |
|---|---|
| `checker/operations.py` | **Narrower.** With attributes, a merchant's erasure names all of its products, and the only test with erasures used attributes. It now runs without them too |
| `test_snapshot_version.py` | **Narrower.** No test still repeated a first import that has a version with another one. Restored. Raising the version is now refused on purpose, and tested |
| `checker/model.py`, `write_log.py`, `test_deletion_checks.py` | As strict. Only a restore from within a late deletion accepts more, and the old expectation was wrong there. A spared image is still required |
| `operations_campaign.py` | As strict: it still requires `store_error`, in a second outage if the log has no leader |
| `isolation_detector_test.cc` | Stricter: 30 cases replace 2. The added first response is needed, since a gateway sends no steady probe before one |
| `known_issues/test_append_restores_moved_image.py` | As strict. The fixed case is an ordinary test, and both open ones are strict expected failures |
| The deleted tests of K70 and K75 | Their cases are ordinary tests now, and the rest of K70 is a strict expected failure |
| `test_membership.py`, `test_parquet.py`, `zone_outage_test.cc` | Stricter or equal |
| `python_client/test_attributes.py`, `test_change_feed.py` | Equal: the examples moved, and two statements moved from the manual into the test |
| `spec/recovery.pml` | Equal without `FENCED` |
| `harness/network.py`, `transport.py`, `fake_search_cluster.h`, `planner_fixture.h` | Equal: new options whose defaults change nothing |
| `checker/attribute_model.py`, `durations/pytest.txt` | A comment and a name |

No latency, overload or recall test had a bound, seed or workload changed.
