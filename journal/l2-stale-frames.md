# L2: one stale block brought back entries of a truncated term

Found by independent model testers, who wrote a block's earlier content back after a former leader
had replaced its uncommitted suffix. Repairs kept the stale entries, nodes served them, and they
replaced a correct archive chunk. An old segment file with aligned frames showed no damage at all.

**Cause.** A frame was checked only against its own checksum and its index.

**Fix.** Entries with equal term and index are equal, so terms suffice to chain frames.

- Only an entry without a payload begins a term, in every release. It now also stores the previous
  entry's term. `follows_term` checks this in the scan at start and on entries fetched for a repair.
- A gap whose fetched entries do not continue the local ones is not filled. The log is cut there under
  the usual conditions, and Raft then replaces the stale suffix.
- `SegmentStore` knows each entry's term, and every read compares it. That covers the scrubber,
  replication, applying, record reads and the archiver.
- A stale frame before the snapshot is damage. It reset the whole log before.

A checksum chained over frames was rejected: it needs a new format, and protects no existing file.

**Files of earlier releases.** A stale run that ends exactly before the first entry of a later term is a valid
log by itself. A start therefore asks the peers for the term before each such entry after the snapshot. One
equal answer confirms it, and two others cut the log. One against one cannot be decided, since a replacement can
have the lower term: both wait for a third copy, or for `recover-log`, which prefers the higher term. The check
ends with the snapshot that follows the upgrade.

**Snapshots of earlier releases.** Such a release may have applied the stale entries already. A snapshot now stores
the index up to which its entries were checked, and a start asks the peers about every later term start, also inside the
snapshot. For entries that a peer has trimmed, it reads the summary at the start of that peer's snapshot file, which every
release serves. A replica whose snapshot reflects a stale entry exits and asks for an empty directory, since its state cannot be cut.
What the earlier release has served from that state cannot be taken back.

An independent model tester then wiped a second replica while the stale one led. At the upgrade, those two overruled the
only correct replica, whose erasure lost an acknowledged deletion. Peers with an earlier term now overrule nobody: the
replica exits, keeps its files and says that they may be the only copy (`PeersWithAnEarlierTermDoNotOverruleAReplica`).
A majority of the disks are wrong by then, and have acknowledged further writes, so neither history can simply win.

**Entries copied after the start.** An independent model tester read that every new snapshot counted as checked. On real
processes, an upgraded replica with an empty disk copied a stale entry from a leader of 0.3.0 and took a snapshot. It then
kept that entry through restarts, even after both peers had the correct one. A snapshot now stays unchecked from the point
that the start checked, if an earlier release began a later term. The next start asks the peers, and that replica exits.
Tests: `CopiedEntriesStayUncheckedUntilTheNextStart` and `CopiedSnapshotStaysUncheckedUntilTheNextStart`. While the stale
source still confirms the entry, this is the open case below.

**Stale entries beyond their segment.** An independent model tester found that small stale entries could reach past
the next segment's first index. The scan preferred them, and the cut then failed at every start. It now ignores them.

A first version required a new term after every entry without a payload. The log simulation showed that
a membership request that changes nothing appends one too.

**Test.** `StaleFrameTest` in `tests/simulation`: at start, before the snapshot and in an old segment,
each with and without a gap. `EarlierReleaseStaleFrameTest`,
`SnapshotOfAnEarlierReleaseIsUncheckedUntilALaterReleaseReplacesIt` and `StaleEntriesDoNotHideThoseOfTheNextSegment`.

**Cost.** A read from disk also parses the entries that it skips, at most 256 KiB. Not measured.
The first start
of an upgraded replica fetches two entries for each term of its log, and waits for a peer.

**Open, impossible.** Two replicas that share stale entries of an earlier release confirm each other, and serve them. The
disks look the same as if the third replica alone were stale, with entries of a later term that an earlier one replaced.
There, P12 and P13 require the two to serve. Test: `KnownIssueTwoReplicasConfirmACopiedStaleEntry`.
