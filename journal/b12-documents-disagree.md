# B12: the documents disagreed

Found by an independent model tester, who compared the pages with each other.

| Subject | Verdict |
|---|---|
| C1, recall | The README repeats the figures of docs/recall.md, which names their commit |
| C2, "never lost" | The README links the conditions and the known issues in the same paragraph |
| C3, 429 after `timeout_ms` | A bug, fixed as B13 |
| C4, extra attempts | One extra attempt holds. The changelog describes the bug, not the bound |
| C5, `node.memory_mb` | The three margins lie inside the limit, which keeps four. Rules were a bug, see H9 |
| C6, local disk of an import | The cost table names both exceptions |
| C7, one position | It holds for the bulk import, and the sentence now says so. "A later import" describes the other case |
| C8, answers during an import | They hold none of its images and are partial; one sentence now says both |
| C9, when to start the feed | Start at an event before the snapshot. With `--versions`, either order is safe since W8 |
| C10, an import during an upgrade | Both places now require that its row files are written |
| C11, future times | Both hold: the import accepts them from an export, and lowers them to its start |
| C12, items of a write | The API page names the empty `PUT` and `merchant_id`, and the schema has the lists' maximum |
| C13, `ApiError` | The table excludes the statuses that are retried. `__cause__` has the reply |
| C14, 41.25M versions | Only versioned writes stop |
| C15, store policies | No policy let a backup write its last object. `backup.json` does, tested by `test_backup_location_works_with_the_backup_policy`. The page names the `log` policy's read of that key |
| C16, listening | The page names the probe address |
| C17, three or five replicas | The sizing says what to add for five |
| C18, release 0.3.0 | The changelog names it |

No product code changed for this entry.
