# Removed replicas formed a second log during a store outage

**How it was known.** [L1](l1-outdated-member-list.md) left it open as an expected failure. Old images of an earlier
membership waited 2 s for the commit marker, and then served. Only one current voter had lost its disk, so this broke the
durability promise. L1 proves that a restart without the store and this promise exclude each other. We now give up the first.

## Options

| Option | Result |
|---|---|
| Wait only after a change of members, or after a lease | Rejected in L1: the images precede the change, and a lease trusts restored clocks |
| Drop the timeout, and nothing else | Not enough. The marker can be readable but old, if its writes failed during the changes. Spin finds that in 9,227 states |
| Also let no addition or removal follow an unmarked one | Not enough with an even number of voters. Half of them can commit a removal, while the other half keeps running and later vouches for their images. Spin finds that in 3,858 states |
| Also wait if exactly half are recovering, unless the configuration is sealed | Holds in 912,375 states with 6 names and up to 4 replicas, and in 291,316 with 5 replicas. **Chosen** |

One unmarked change is harmless, because old disks of all earlier members then include a majority of the current ones. The
change therefore commits at once, and only its command and the next change wait. Demotions and readmissions leave the set of
configured replicas as it is. The model holds without making them wait, so a store outage does not keep a returned replica from voting.

Three more rules came from reading the code:

- A marker that a replica read at its start could be days old when its polls ended. It is now read again after them.
- A corrupt marker counted as missing, which recovery trusted. Recovery now waits, and only a leader replaces it.
- A log without a command did not wait, because its store might not be claimed yet. `kestrel bootstrap` claims it first, so the exception is gone.

## Outdated copies of the store

The rule trusts the store, so an old copy of it reopens the fault. Each entry now carries the last marker that its leader
wrote, if that has advanced: about 10 bytes every 2 s. Keeping it in the leader's memory would miss the usual case, in which
the store is moved during a full stop. A local file would miss an erased replica. Only the leader's own successful writes count,
because a directory shows an object before it is durable. The check needs a marker that never decreases, which
[ordered keys](commit-marker-keys.md) provide from feature level 4.

The leader does not overwrite an outdated marker, which is the only evidence. The archiver reads the marker before each chunk that it
writes or counts as archived. Otherwise it would trim records whose only copy is in a store that the operator is about to discard.

## Cost

- A restart of half of the voters or more needs the store or `kestrel recover-log`. That includes one of two voters.
- Every such restart makes one more listing and read after its polls.
- `node add`, `remove` and `replace` of a log replica need the store.
- Deleting the marker's objects makes the store look outdated, until an operator accepts it.

## Limit

No acknowledgement waits for the marker. If a majority of the disks are lost, some to old images, entries after the marker
can vanish unnoticed: `LossOfAMajorityOfDisksGoesUnnoticedForEntriesAfterTheMarker`. Closing that window would put a store
write before every acknowledgement. A copy of the store that is as old as every disk is a consistent past state, and is not recognized.

## Tests

`MarkerRecoveryTest`, `CommitMarkerTest`, `test_commit_marker.py` and `simulate replacement`. `mutants.toml` and
`check_models.py` remove each rule. The model does not cover the order of the read and the polls; a test and a mutant do.
