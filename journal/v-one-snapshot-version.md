# A second snapshot version made the first import's events stale

## Problem

A migration in two parts imports part A with `--snapshot-version 100`, and a day later part B with `--append --snapshot-version 200`. The feed then starts after event 100.
The manifest kept the higher version for every item, so the deletion of one of A's products with version 150 was stale and the product stayed visible. With 100 in both
commands it was deleted. A lower second version does the same to part B. The check for conflicts saw only clients' writes, so it caught this only if the feed was already running.

## Options

| Option | Verdict |
|---|---|
| A version for each import's items | Needs a new stored field, and the log does not know an import's items |
| Keep the lower version | An acknowledged stale write would apply when it is repeated, and the manifest's version would decrease |
| **Refuse another version than the stored one** | Built. Newer files can always be imported without a version, because the feed then delivers every event after the stored one |

An import that had no snapshot version leaves nothing to compare with. So the first version that is stored must be true of the earlier imports too.

`test_backup_and_export_hold_the_version` raised the version from 100 to 200. Its first import now has none, and its assertions are unchanged.
