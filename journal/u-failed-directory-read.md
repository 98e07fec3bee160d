# U: a failed directory read ended a node with an exception

Seen once by an independent model tester. **Verdict: fixed with [L18](l18-read-error-truncates-log.md).**

Nodes list directories through `list_directory`, which returns an error. A search of `src/` for the throwing
forms of `std::filesystem` found them only in commands and at a node's start, where `main` prints the error
and exits with 1.
