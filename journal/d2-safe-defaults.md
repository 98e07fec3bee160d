# D2 to D4: defaults of restore and deployment

A review of release 0.4.0 found three defaults that were documented, but unsafe.

## A restore revived revoked keys

A backup lacks the revocations and removals that followed it, and the restored cluster served at once. Its first manifest change now
disables every key but the new `admin`. Clients get 401 until the operator has repeated the removals and run `kestrel key enable`.
Deleting the keys would force new secrets on every client during an outage. Keeping the gateways unready would also block the writes that repair the state.
The flag is an ordinary manifest field, so it needs no feature level: all nodes of a restored cluster are new. A disabled key does not count
as the remaining administrator. Test: `test_restored_keys_work_only_once_they_are_enabled`.

## The deployment script shared one store key

Any search node could then alter a delta that others load, or delete the archive. The script now names one key for each
policy in `deploy/s3-policies`. `kestrel init` listed every credentials file as one to copy to each machine, which would have
undone that, so it now names each file's roles. A restore still needs a key with the `operator` and `log` policies.

## `init` accepted a log without redundancy

Counting log machines is too weak: five replicas on three machines, three of them on one, lose a majority with that machine. `init`
therefore refuses a machine with half or more of the replicas, unless `--allow-nonredundant-log` is given. A cluster on one machine is
accepted, since no layout would help it. Hosts are compared as written, like every failure domain. Later changes of membership
have their own guards. Tests: `test_init.py`.
