# U: moving a store by copying it

## Verdict

Confirmed by reading, and fixed in the manual's procedure; not run. The manual did not say to stop the cluster, so the copy could lack later
objects. Builds and chunks that the log still holds are rewritten. With `log.trim`, or after a rebuild
of imported rows, the only copy stayed in the old store. The procedure now stops every node and command
first. Nodes report missing objects, but do not recognize an outdated copy as such.
