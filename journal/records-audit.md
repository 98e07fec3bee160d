# Audit of the defects that earlier records admitted

Models listed what the journal, the manual, the tests and the history admitted at 4a3cfa1, in three tables: a (49
rows), b (40) and c (42). This entry maps each row, by reading the bugs' entries and the code; nothing was measured again.
A bug's ID includes any remainder that its entry leaves open, and "README" is a row of the known issues.
P and N numbers are the promises and stated limits of that commit.

## Fixed, or a known issue

| Rows | Subject | Where |
|---|---|---|
| b1, c2 | A read returns an entry of a truncated term | L2 |
| c1 | An empty start of a dead replica | L10 |
| b2, c3 | A damaged entry behind an abandoned one | H8 |
| a9, b7, b8, c4 | A restart beside a dead replica stops the log | H12; README |
| a10 | Every replica lacks one old segment | L8 |
| a44 | Untested syncs | L4; the rest is a gap in tests |
| a23 | Old releases during an upgrade | L6, B6 |
| a24, c28 | Manifest fields without a gate | [U](u-manifest-feature-gate.md) |
| a41 | A shard joins an abandoned export | L11 |
| a42, b23, c9 | `--as-uploads` and changed input | L13, L14. P145 and P146 permit an interrupted run's partial effect |
| a1, a2, a8, a31, b3, b15, c11, c37, c38 | Missed best matches and low recall | W4, W5, W13 |
| a4 | A cold hit just above `min_score` | W5, whose cold test sets `min_score` to the match's score |
| c12 to c14 | Outdated recall figures | B12 |
| a5 | Recovered rows change their partition | W11. P187 permits the quantization |
| a3 | One unexplained test failure | [U](u-unexplained-fault-test-failure.md) |
| a46 | A product's list trusts ID filters | [U](u-product-list-after-row-recovery.md) |
| b11, c8 | An old event beats an imported version | W8. P80 and P81 permit expiry after 7 days |
| c5 | A retry with another API key | W9; README |
| c7 | A delayed versioned write undoes a removal without a version | W1; README |
| b21 | A watermark inside a replacement | W15 |
| a6, b5, c29 | The planner overfills a disk | [U](u-planner-overfills-disk.md), H1 |
| a15 | The idempotency table's size | [U](u-idempotency-table-size.md) |
| a16, b36, c20 | A majority of clocks steps forward and back | README; see below |
| c36 | An import planned before any builder has reported | Fixed; see below |
| a17, b4, b6, c19 | Memory of rules and of toggles | H9 |
| a43 | S3 with a wrong clock | H10. Amazon S3 itself is still untested |
| b12, c23 | A full version table refuses removals | B1 |
| a13, a34, b13, b14, c16 | Late answers and overload | B13; README |
| b29 | `max_per_merchant` | B4; README |
| a18, c18 | Handshake floods | S3; README |
| a22 | An admin key's backlog | S4 |
| b10, c24 | A search node's store credentials | [U](u-search-node-credentials.md); README |
| a48 | Bytes per image | B10; README |

## Permitted

| Rows | Subject | Promise |
|---|---|---|
| a11, c21, c22 | Imported and trimmed data exist only in the store; an untrimmed log grows | N1, P22, P25 |
| a7, a29, a30, a32 | Approximate search: under 1% of answers are poor, and an exhaustive cold scan has a recall of 0.999 | P64, N3, N7 |
| a45, b31, c32 | Reads are not monotonic within 4 s | P37, P62 |
| b22 | Pages of a list have their own positions | P86; P217 promises one position up to 1,000 images |
| c6 | IDs are global | P34, P74, P76 |
| b9 | An unknown numeric or non-English state field is listed and ignored | P151, as far as such a field is recognizable; see W6's limit |
| b24, c27 | An import after a handoff is cold | P140 |
| c10 | A restore returns to the backup's position | P166, P172, N4 |
| b34 | Session tokens are recognized by length | P125 |
| a27, b25 | A full hot node stops indexing | P109, N3; H1 covers the waits without an exit |
| a14, a37, b16, c31 | Uploads are late while hot nodes restart or are overloaded; a node without its file needs the store | N3, P11, P185 |
| a33, b27, b28, c17 | Expensive searches are partial on a busy node | P105, P106 |
| a36, c30 | A builder's disk fills; the only replica lacks memory | P111, P110; H1 reports the wait |
| b35 | Failed optional writes are only logged | P127 |
| a19 to a21, b32, b33, c25, c26 | Limits of certificates, scopes and deletion | P84, P113, P118, P120, N4; S1 covers `recover-log` |

## No lost data, wrong answer or hang

| Rows | Kind |
|---|---|
| a12, a26, a38, a49, b17 to b20, b26, b37, c15, c33 | Speed only. The restore of b19 precedes the replica's part in consensus |
| a39 | Speed only, but see [U](u-snapshot-pending-on-starved-node.md) |
| a35, a40 | Memory needs of a small gateway and of an export, which the manual states |
| b30 | Accuracy of the recall estimate from stored images, which is reported apart from that of queries |
| a28, b40 | A race that affects only a walk's route; a hash collision with a probability of 2^-64 |
| a25, a47, b38, b39 | Single unexplained events without a known trigger: a lost machine, timeouts, and one `wrong_answer` that was probably the benchmark's. Not examined |
| c34, c35, c39 to c42 | Gaps in tests |

## The two rows that nothing covered

**Clocks: open.** Log time never decreases (P18), and ranges, handoffs and expiry rely on that. No replica can tell a
majority's forward step from a real interval, such as long downtime. No fix was attempted. Test:
`tests/known_issues/test_log_time.py`.

**An import without a builder: fixed.** The command assumed unlimited build memory, so it could plan a hot partition of
identical vectors that no builder holds, and then wait forever. It now waits for a builder before it plans. Test:
`test_import_that_starts_before_any_builder_fits_the_builder`.
Without the fix it shows the oversized plan; the wait itself was inferred.
